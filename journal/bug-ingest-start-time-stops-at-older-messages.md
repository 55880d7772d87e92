# `--start-time` stopped at the older messages that it should skip

- **Found by** a model that tested `ingest`.
- **Symptom.** A topic whose old messages had no label stopped at the first of them, or sent them all to the dead-letter topic.
- **Cause.** A message's time was compared only after the whole message had been read.
- **Fix.** A malformed message is skipped if its time alone can be read and precedes the start time. The sample at the start does not count it either, except with a dead-letter topic: a tester showed that a misspelled `--label` then discarded all later rows. With `--time-field`, a message without that field remains malformed.
- **Test.** `test_start_time_skips_older_messages_that_lack_the_label`.
- **Cost.** With `--time-field`, a malformed message is parsed twice.

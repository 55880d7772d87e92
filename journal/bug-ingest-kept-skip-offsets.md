# A kept `--skip-offsets` dropped rows of a new stream

Found by a model testing `ingest`.

**How it showed.** The option stayed in a unit after its incident. The topic was later recreated and got a new `--stream-name`, and 50 of its messages were skipped with exit code 0.

**Cause.** The option named a topic, but offsets are valid for one stream.

**Fix.** It names the stream too, unless that has the name of the topic. For a replaced labels topic it also names `--labels-complete-from`. An option of another stream is refused if it covers offsets that this stream lacks. Ignoring it would be wrong for an operator who omits the name while excluding a bad range from a replay. A named stream must add its name to an option that it has not yet applied, or that names the labels topic.

**Test.** `test_skip_option_applies_only_to_its_stream`.

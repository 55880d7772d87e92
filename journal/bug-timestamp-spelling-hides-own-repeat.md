# The spelling of a timestamp hid appended repeats

**Found by** a model testing the clients. 100 rows were appended again with other nested metadata and `+00:00` for `Z`, and were learned twice.

**Cause.** Rows of one file were told apart by their timestamps' text.

**Fix.** They are told apart by the time in milliseconds.

**Test.** `SpellingOfATimestampDoesNotDistinguishRows`.

**Cost.** Rows within one millisecond that differ only in nested values cannot be classified.

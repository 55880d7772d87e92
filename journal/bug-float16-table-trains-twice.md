# A float16 table was learned again in another format

**Found by** a model testing the file commands. pandas saved 1,500 rows as CSV and as JSON Lines. Without ids all were learned twice, with exit code 0. With ids the refusal listed trained lines as new.

**Cause.** pandas writes the float16 value 0.1 as `0.1` to CSV, and as `0.0999755859` to JSON. Every hash of a row differed.

**Fix.** A run stores one more anchor: the hash of the whole file with its numbers rounded to float16. A file that matches only this way is refused.
It is not skipped, and rows are not compared that way, because 300.20 and 300.25 are one float16.

**Test.** `test_a_float16_table_is_learned_once_in_both_formats`.

**Cost.** One producer and two queries for each run, and another hash of each row.

**Still open.** A converted copy that has also grown is learned twice (`test_a_grown_float16_table_is_learned_once`). Its rows have other field values than the stored ones,
like [any changed row](bug-changed-column-hides-repeated-ids.md).

# A float16 table was learned again in another format

**Found by** a model testing the file commands. pandas saved 1,500 rows as CSV and as JSON Lines. Without ids all were learned twice, with exit code 0. With ids the refusal listed trained lines as new.

**Cause.** pandas writes the float16 value 0.1 as `0.1` to CSV, and as `0.0999755859` to JSON. Every hash of a row differed.

**Fix.** Row keys and anchors hash a float16 value as its shortest spelling, and other numbers as they are. Such a copy is refused like an edited one, also if it has grown.
It is not skipped, because 300.2 and 300.25 are two spellings of one float16, and may be different amounts.

**Tests.** `test_a_float16_table_is_learned_once_in_both_formats`, `test_a_grown_float16_table_is_learned_once` and `test_every_float16_value_is_recognized_beside_a_float32_field`.

**Cost.** Another hash of each row. Rows that differ only as 300.2 and 300.25 do can count as repeats.

**Failed attempt.** The first version stored one anchor of the whole file with all numbers rounded to float16. A model testing it found that it refused renewals at 50.00 after 49.99
(`test_new_amounts_that_round_to_the_same_float16_are_applied`), and missed a table with a float32 field whose two spellings rounded differently.

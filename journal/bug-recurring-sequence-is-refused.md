# A new file with a recurring sequence of rows is refused

**Found by** a model testing the file commands. Of 57 files of 100 [audited sales](file-producer-ids.md#limits-that-no-design-removes) without ids, `train` refused 9. A new `--producer-id` trains such a file.

**Cause.** 8 distinct consecutive rows that an earlier file has in the same order count as repeats.

**Why no fix exists.** A file that repeats those events has the same bytes, so any rule errs for one of the two. Applying both would learn the repeats twice without a report.

**Test.** `test_a_recurring_sequence_of_sales_without_ids_is_applied` is a strict expected failure, with generated rows.

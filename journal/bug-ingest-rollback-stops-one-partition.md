# A rollback stopped only the partitions with undone offsets

Found by a model testing `ingest`.

- **How it showed.** Another partition learned 50 rows after the rollback.
- **Cause.** Its refused batch made it query only its own producer, which had nothing undone.
- **Fix.** A partition that opens after a rollback which the options do not decide checks all partitions.
- **Cost.** One query at each opening, and those of all partitions once for each rollback.
- **Test.** `test_rollback_stops_a_partition_without_undone_offsets` in `tests/system/ingest/test_ingest_stream_record.py`.

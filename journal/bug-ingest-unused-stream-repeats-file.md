# A waiting stream repeated a file that was trained meanwhile

- **Found by** a model that tested `ingest`.
- **Symptom.** While all rows waited for their labels, `train` learned the same 200 payments. `ingest` then learned them again, if it had kept running or had claimed a tombstone.
- **Cause.** The check for learned files ran only at the start, and any claimed offset counted as a learned row.
- **Fix.** A new stream has the producer `kafka:NAME:unused`. The check runs again before the first batch with rows, and that producer then records it.
  A tester showed that this missed other producers' rows, since the stream's own start had created `kafka::any`. Its first rows now do (`test_first_rows_repeat_no_producer_that_has_sent_them_since_the_start`).
- **Test.** `test_rows_that_wait_for_labels_repeat_no_file_that_is_trained_meanwhile`.
- **Cost.** One query for each process, and two batches without rows for each stream. `--assume new` covers every file that is trained while its process runs, and the check is not atomic with the first batch.

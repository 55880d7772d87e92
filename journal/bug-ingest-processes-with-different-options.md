# Processes of one stream could label rows differently

Found by a model reading the code of `ingest`.

- **How it showed.** A second process with another `--default-label` or `--label-delay` was accepted, and learned its partitions by those.
- **Cause.** Only the omission of a weight field was checked, and only at the start.
- **Fix.** The stream stores a hash of each such option in a producer of its own, which each process checks every second. `--change-options N` makes one change. The metadata of each batch was rejected for this: it covers one partition, and release 622ba7d2 would read the hashes as a weight field.
- **Cost.** One query a second. After a deliberate change, an old process can learn for one more second.
- **Test.** `test_processes_of_a_stream_cannot_have_different_options` in `tests/system/ingest/test_ingest_stream_record.py`.

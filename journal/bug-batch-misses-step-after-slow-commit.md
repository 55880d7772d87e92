# A batch missed the step after a slow commit

Found by a model that traced why `test_commits_go_on_when_every_fsync_becomes_slow` took up to 8.7 s of its 10 s.

- **How it showed.** With fsyncs of 500 ms, the first batch after a pause of the etcd members took 7.7 and 8.1 s in 2 of 15 runs. Each time, an empty step committed although the batch had arrived 3 s earlier.
- **Cause.** A gateway [writes no segment](bug-outage-fills-surviving-controller.md) after 2 s without a new version. It wrote the batch only after the slow commit, and the next step began during that fsync.
- **A wrong guess** was that the empty steps that keep a long attempt's version fresh also precede short attempts on slow disks. A change against that gave the same counts in the simulation, and was dropped. An attempt runs during the log's fsync.
- **Fix.** A gateway writes for 4 s if its batches since the last version have at most 64 KiB in all.
- **Measured** on a busy machine, five runs at a time. The first batch took 2.6 to 8.1 s in 15 runs before, and 3.0 to 4.8 s in 10 runs after. The slow case needs a commit of over 2 s at that moment, so 10 runs prove little.
- **Test.** `BatchWriteTest.FewSmallBatchesAreWrittenDuringASlowCommit`.
- **Cost.** An outage adds up to 64 KiB more to the log for each gateway.

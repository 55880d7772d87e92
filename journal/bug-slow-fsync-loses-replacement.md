# A replaced node with a slow disk forgot its replacement

A model reviewing [the exit with a running job](bug-hung-disk-blocks-exit.md) suspected it.

- **How it showed.** A gateway whose fsyncs hung was replaced, and exited. With its old cluster file and no reachable peer, it then started and kept running.
- **Cause.** The exit waits one second for the write, which renames its temporary file only after the fsync.
- **Fix.** A start also reads that temporary file. It has a checksum, and counts only rise, so an intact one is always valid.
- **Test.** `test_replacement_outlasts_an_exit_during_its_fsync`.
- **Cost.** None. If the disk has not even accepted the write, or the power fails before it is durable, the node learns of its replacement from its next peer.

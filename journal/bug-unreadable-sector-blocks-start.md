# One unreadable sector stopped a controller at every start

Found by a model testing disk faults.

**How it showed.** With one sector of a log file giving `EIO`, the controller exited at each of 16 starts, and the cold start waited for it.

**Cause.** Only a checksum mismatch counted as damage.

**Fix.** A read that gives `EIO` is damage, for the log, the applied batch table, etcd's files and checkpoints alike. The search for the next block bisects around bad sectors.
A checkpoint whose header is unreadable is not offered, but stays on the disk, because the error may be transient.

**Tests.** `test_unreadable_log_file_does_not_block_a_cold_start`, which fails on d6211c7, and `unreadable_sector_test.cc`.

**Cost.** None on intact disks.

# A recent backup that was restored in place reused versions

Found by a model testing the known issues.

**How it showed.** A running cluster was backed up, acknowledged ten batches, and was killed within 10 s. With the backup written over its files, it served without those batches under the same id.

**Cause.** Only the periodic replacement of [`log/origin`](bug-restored-directory-reuses-versions.md) outdated a backup. The earlier entry called that a limit, since a write for each commit would cost two fsyncs. It needs no fsync.

**Fix.** Eight marker files hold their own birth times. Before it appends a record, a controller swaps the names of two, in the order of Heap's algorithm. A restore writes the old contents under those names, and so into other files.
Every arrangement is valid by itself, so a power failure that loses a swap causes no stop. The record's own fsync usually commits the swap.

| Option | Outcome |
|---|---|
| One marker whose name has the version | Not built. `cp`, `tar` and `rsync` fail or warn when a name vanishes during a backup, and a missing marker needs a rule of its own. |
| Swap two markers | Not built. It misses an even number of commits. |
| Eight markers, created at once | Failed the test. Birth times have the resolution of the kernel's tick, so all eight were equal. |
| Eight markers of different birth times and sizes | Chosen. The sizes keep `rsync` from skipping them. |

**Limits.** The file system needs `RENAME_EXCHANGE`, which NFS lacks. Only the periodic write then remains.

**Test.** `test_restore_in_place_after_a_crash_is_refused`, with a restore that overwrites all files and one that skips unchanged ones.

**Cost.** One rename for each record on each controller, and a few ticks of the kernel's clock for each marker at its start. In a loop on ext4, an append with its `fdatasync` took a median of 0.137 ms with the swap and 0.132 ms without.

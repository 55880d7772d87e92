# etcd filled the controllers' disks, and they never started again

A model testing [the limit of the log](bug-log-grows-while-domain-is-down.md) suspected it.

- **How it showed.** Three controllers on ext4 had 47 MB free each. Transactions that were sent to etcd filled its first WAL file, as hours of commits do.
  All disks then had 0 bytes free, the controllers exited, and the cluster stayed down after their restart.
- **Cause.** etcd preallocates its next WAL file of 64 MB, and ext4 keeps the blocks of a preallocation that fails. A new member would free that space, but needs a stored promise first.
- **Fix.** Once its member has ended, a controller deletes the preallocated file before it writes. etcd renames that file before it appends an entry, so it has none.
  In the same run, the members voted again within a second. A reserve in the log's limit would not cover other files on the disk.
- **Test.** `test_cold_start_after_etcd_has_preallocated_all_free_space`. `test_controller_rejoins_although_nobody_frees_space` now deletes that file before it fills the disk, so that its controller still has no space.
- **Cost.** None. Such a disk still costs a new member for each WAL file.

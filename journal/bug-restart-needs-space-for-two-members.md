# A controller with under 64 MB free could not restart

Found by a model testing [the limit of the log](bug-log-grows-while-domain-is-down.md), which is a share of the disk and so can leave less than that.

- **How it showed.** With 20 MB or less free on each controller's disk, no coordinator answered after a restart of every node. With 70 MB, one did within a second.
- **Cause.** Each start replaces the etcd member, and it preallocated the new member's log file while the old member still existed.
- **Fix.** The file is sparse until the old member has been removed, and then takes that member's space. Reserving space in the log's limit was rejected: it would not cover other files on the disk.
- **Tests.** `test_restart_reuses_the_disk_space_of_the_old_etcd_members`. `test_start_on_a_full_disk_names_the_cause` shows that a failed preallocation is recoverable.
- **Cost.** None.

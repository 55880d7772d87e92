# etcd's files were not read again after a transient read error

Found by a model testing the operator's tools.

- **How it showed.** The controllers restarted while reads of etcd's files gave `EIO`. 45 s after the errors, they still waited with three damaged disks.
- **Cause.** A controller read its copy only for a new ballot, and a waiting proposer makes none.
- **Fix.** While a cold start waits, a controller reads its damaged disk again every 10 s, as a restart would.
- **Test.** `test_cold_start_after_transient_damage_of_every_copy` fails without the fix.
- **Cost.** Two log lines for each read.

# Putting back the newest disks left running nodes in a later epoch

Found by a model testing the operator's tools.

- **How it showed.** Controllers ran on old copies until the cluster stopped for lost commits. After their newest directories had returned, scores got 503 until the other nodes were restarted.
- **Cause.** The copies' etcd was behind their logs, so they skipped 1,000 epochs and announced that. The newest directories continued at a low epoch, which servers and gateways ignore.
- **Fix.** Gateways report their epoch, as servers did. If a call of the register starts after such a report and returns a lower epoch, the controller raises the register's epoch, and an election follows.
- **Test.** `test_newest_disks_return_after_old_ones_announced_a_later_epoch`.
- **Cost.** One field in each version read, within protocol version 3.

# A change of the partitions finalized an upgrade

Found by a model testing the operator's tools.

- **How it showed.** A cluster of 622ba7d2 was started by the new release with `up --partitions 2`. Afterwards 622ba7d2 exited with "the upgrade is finalized", although `finalize-upgrade` had never run.
- **Cause.** A resize begins a new log, whose first record got the release's highest cluster version.
- **Fix.** The resize commits `cluster/first-cluster-version` with the new layout, and the first record gets that version. A key in the cluster file would have made 622ba7d2 refuse the file.
  Refusing the resize until the finalization would have broken the documented `up --replan` of an old cluster.
- **Test.** `test_change_of_the_partitions_finalizes_no_upgrade`, which goes back to 622ba7d2.
- **Cost.** None. A cluster that is created from an export is new, and still has the highest version.

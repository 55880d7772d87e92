# Idle producers made a rollback uncertain

Found by a model testing the known issues.

- **How it showed.** 74,000 producers had each sent a batch before each of 15 snapshots, which were then deleted. A rollback listed another producer's sequences only under `possibly_rolled_back_ranges`.
- **Cause.** A history was compacted only at its producer's next batch, so obsolete groups kept the shared limit of a million ranges.
- **Fix.** Above half of that limit, each record compacts the residents whose index plus the version is a multiple of 64. That needs no cursor in the table's snapshot, so a restarted controller computes the same table.
  It applies from cluster version 5 on, since pages are compared by their hashes. Compacting all residents when a snapshot is deleted was rejected, because that one record would rewrite up to 200,000 of them.
- **Test.** `IdleProducersMakeNoRollbackUncertainFromClusterVersion5`. With version 4 it shows the bug. `test_idle_producers_do_not_make_a_rollback_uncertain` is the manual one.
- **Cost.** In that state, each record visits every resident's index. A million ranges that snapshots still separate remain the documented limit.

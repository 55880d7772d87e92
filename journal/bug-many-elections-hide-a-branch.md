# After 16 elections, controllers took a lost history for their own

Found by a model testing the operator's runbooks, as `returning-controller-replaces-present-history`, `cold-start-undoes-accepted-loss`
and `late-controller-of-lost-branch-joins`.

- **How it showed.** A cluster continued from old disks, and one controller returned with its disk of the lost history. If that history was longer by 16
  elections, its head entered every log, by a heartbeat or as the seed of etcd. The present history was trimmed, and acknowledged batches were lost.
  If the present history was the longer one, the controller joined, and `archive` copied its lost steps and gave wrong scores.
- **Cause.** Heads were compared by their own lineages of 16 epochs, and no overlap counted as the same history.
- **Fix.** `LineageChecker` has a third result, unknown, with which a record enters no log. Heartbeats, the register and write-backs all use it.
  The controller with the later head decides by its full lineage, and its heartbeats name the epoch that it has at the other's head version.
  The register's record has diverged if it shares an epoch with a head that was rejected in this way, or if the log's accepted loss covers it.
- **Rejected on paper.** A full lineage in heartbeats takes up to 200 kB each. Restoring the register whenever a majority's logs are far behind it
  would fork the history if those two disks are only old.
- **Tests.** `LostCommitsTest.LateControllerIsManyElections*`, `ControllerOfTheSameHistoryRejoinsAfterManyElections`, and `HistoryGuardTest.*MuchLater*`.
- **Cost.** A controller that has missed 16 elections rejoins one exchange of heartbeats later. After 10,000 it is refused, logs the cause,
  and needs an empty disk. Heartbeats have a new field.

## Still open

In each case, the nodes have the same evidence as in a case without a fork. The alternatives were rejected on paper.

| Case | Why it stays | Test |
|---|---|---|
| Epochs that an earlier release has dropped count as the same history. | Their ids are on no disk. Refusing them would also refuse every lagging controller of the same history. | `KnownIssueLostHeadPassesIfAnEarlierReleaseDroppedItsEpoch` |
| So does the report of a server or gateway that has missed 10,000 elections. | The full lineage is bounded. A stop would let any node with an old disk stop a cluster that has lost nothing. | `KnownIssueLostReportPassesAfterTheFullLineageDropsItsEpoch` |
| A lost history that is 16 elections ahead seeds etcd, neither history has a later acceptance than the other, and no controller of the lost one has sent a heartbeat since the others started. They wait, with their logs intact, until one does. [Emptying its disks](bug-remedy-leaves-incomparable-register.md) leads here too. | Their disks may only be old, and then restoring the register would fork the history. | `KnownIssueMajorityWaitsForTheControllerThatSeededTheRegister` |

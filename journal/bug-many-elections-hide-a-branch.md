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

## Histories that are too old to compare

Two cases still counted as the same history: an epoch that an earlier release had dropped, and the report of a server or gateway that had missed 10,000 elections.
The evidence equals that of a case without a fork, and a stop would let any old disk stop a healthy cluster. Refusing only that node costs nothing that its peers lack.

- Such a controller is ignored, like one that has missed 10,000 elections. A server or gateway exits with the cause. Both need an empty directory.
- Only a server's newest record counts. Checking its checkpoints too was rejected on paper: every server that holds a manual snapshot would be refused 10,000 elections later.
- A gateway compares 16 epochs, which suffices only if a controller has checked its record first. Two paths replaced that record unchecked: a commit notice, and the reply of a
  controller whose table was still catching up. Both now wait.
- A head of `69dee94`, which has no lineages, counted as the same history even at a version at which the own log already had one. That proves a fork, and now stops the cluster.

A lost history that is 16 elections ahead can also [seed etcd](bug-remedy-leaves-incomparable-register.md), and leave no controller that can compare it.

## Two heads without lineages

Two heads of `69dee94` counted as one history unless the logs overlapped, so a longer lost history could replace the present one at the upgrade.

- **Wrong guess.** A refusal was first rejected on paper: that release seemed to store nothing about its ancestors, so every lagging controller would have needed an operator.
  But each record has the timestamps of all controllers, and with them the random incarnation of its coordinator's process. With the epoch's number, that is an epoch id.
- **Fix.** Such heads are unknown unless something links them: the later log has the earlier head's hash, which its heartbeats then carry, or a record of the same derived epoch id.
  A different hash proves a fork. The first lineage entry keeps the derived id of the last epoch before the upgrade. Without it, even a controller that was fully caught up
  would be refused if it started after the others had trimmed their logs.
- **Why the start stops.** Ignoring the peer, as for other unknown heads, lets a lost history and an empty controller that copies it form a majority. So an unconfirmed controller with
  such a head waits for its peers, and stays unconfirmed while an incomparable one reports. The stop is not stored, and ends when that directory is empty. A running cluster only ignores the peer.
- **Rejected on paper.** Hashing all incarnations needs no topology, but the restart of any controller would break the link. Adding the old epoch to the lineage as an entry of its own
  would change the epoch id of versions that commit tokens and witnesses already name as 0.
- **Tests.** `HistoryUpgradeTest` and `test_lagging_upgrade.py`.
- **Cost.** A controller that missed an election under `69dee94`, and whose head the others have trimmed, needs an empty directory. So does one that also missed a whole later release,
  because those wrote no link. The first start after the upgrade waits one status timeout for a controller that is down.
- **Limit.** If every controller of the present history is unreachable at the upgrade, the controllers have no second head to compare.

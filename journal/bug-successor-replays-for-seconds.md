# A coordinator's successor replayed for seconds

Found by a model that ran the system tests beside a sanitizer build.

**How it showed.** `test_coordinator_reaches_only_a_replica_that_other_zones_cannot_use` got `stale_version` after its 5 s, in 1 of 10 runs, and in 9 of 24 under more load. The nine logs agree:

| Seconds after the first removal | Event |
|---|---|
| 0 | The coordinator removes the two servers that it cannot reach, and commits on the third alone |
| 0.9 | The [view policy](view-policy.md) finds that another controller serves more gateways |
| 2 | The coordinator resigns. It has committed steps until then |
| 2.2 | The successor cannot use that server, and replays 24 to 31 versions on the other two, for 3.3 to 5.6 s |

**Causes.** The replay is needed, because no server that the successor may use has those steps. Two things made it long.

- Half of the steps were committed in the second in which the coordinator already knew of a better one, and only waited to be sure.
- The groups that are ahead read the old versions, and each read of a line searched all later steps. The rows of a step read mostly the same lines.
  That was 1.7 s of CPU time in one profile, and it [grows with the square](bug-partial-replay-loses-its-states.md) of the step count.

**Fix.** A coordinator that is about to resign commits only empty steps, if its view lacks a majority of some group. Each thread keeps the lines that it has reconstructed in a `RestoredLineCache`.
An entry names its version by the id of the next step's `ChangeSet`, because a restore can give a version number other values. Its checksum covers that id and the line's index, so a memory error in the cache is detected like any other.

| Replay, s: six runs, three at a time on four cores | Runs | Machine's load average |
|---|---|---|
| Before | 0.6, 1.0, 1.4, 1.8, 2.1, 2.4 | 80 |
| The cache | 0.8, 0.9, 1.0, 1.1, 1.2, 1.4 | 90 |
| And no steps before the resignation | 0.3, 0.6, 0.6, 0.6, 0.8, 0.9 | 130 |

The three builds ran one after another, and none of these runs failed.

**Options that were not built.**

- Resigning sooner. Controllers notice a failure at different times, so every dead server could change the coordinator.
- Holding the steps whenever a peer seems better. A gateway that connects to a peer first would delay batches. A view with a majority of each group shares a server with any other such view.
- Holding them from a takeover on. If no better controller ever takes over, the same one returns after each resignation, and would never train. So only a coordinator that was once the best holds its steps.
- Merging all later steps into one table for each replayed step. It reads every old value, also those that no row needs.

**Tests.** `LastingFaultTest.CoordinatorStartsNoStepOnAMinorityWhileItIsAboutToResign`, `RestoredLineCacheTest` and `MemoryErrorsTest.StageFailsOrGivesTheIntactReplyFromCachedLines`.
The other cases of `MemoryErrorsTest` now empty the cache before each request, so that they still read the partition.

**Cost.** Up to 2.5 MiB for each scratch space of a server that reads over four steps back. Batches wait for up to a second if a peer seems better while a group has lost half of its view.

**Limit.** A step whose rows share few lines gains little from the cache.

# A partial replay lost the states that it was reading

**How it showed.** `test_coordinator_reaches_only_a_replica_that_other_zones_cannot_use` got `stale_version` after its 5 s on a busy machine. One server commits about 20 steps alone there,
and the next coordinator cannot use it. The [partial replay](commit-quorum.md) of those steps ran for 2.8 s, was declined, and a restore from the checkpoint followed. Beside eight busy processes on four
cores, three of four runs did the same.

**Causes.**

- The groups that were ahead went on dropping each state 3 s after its successor. The replay starts 2.2 s after the first one, so it had to keep up with the original pace.
- It could not, because a pass that is more than four steps behind searches every later step for every line. A batch took 400 ms at 15 steps behind, and 50 ms at the end.

Wrong guesses were reads of rows from the controller that is cut off, which cost one hedge of 40 ms, and retries of the waiting scores.

**Fix.** A server keeps the desired state readable while the coordinator repeats it. The search of a line starts at the oldest step, ends when every cell has its value, and updates the checksum once.

| Four runs under that load | Restores from the checkpoint | Commit gap, s |
|---|---|---|
| Before | 3 | 3.3, 5.4, under 1, 3.9 |
| The states are kept | 0 | 4.0, 4.5, 5.3, 5.3 |
| And the shorter search | 0 | 2.0, 4.2, under 1, 2.8 |

The runs had 6 to 16 versions to replay, so these figures are rough.

**Test.** `LaggingReplicaTest.PartialReplayOutlastsTheRetentionOfStates`.

**Limit.** The replay's time still grows with the square of its step count. For a small partition, a restore is faster from about 15 steps on, and nothing compares the two.

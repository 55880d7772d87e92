# Open: some simulation seeds miss the liveness bound

Found by models that ran many seeds. A list of seeds is no test, because each change of the protocol changes every run. So a model traced the listed seeds to their causes, each of which has a scenario.

| Seeds, on 948487aa | Cause | Expected failure |
|---|---|---|
| 440038 with `--admin --noise faults`, and 500196 with `--admin --node-changes` | One step of 600 to 700 passes took 6 to 9 s. In 440038, no link or disk had a fault. 500196 had been attributed to a rollback, wrongly: it had none at that time. | [`CostlyBatchDelaysOtherProducersBySeconds`](bug-costly-batch-delays-other-producers.md) |
| 5300087 | The replay of such a step, which the checker took for a stuck recovery. With other draws and no fault, the seed fails like those above. | The same |
| 59 with `--noise always` | Stalls removed a server every second, so all were never healthy at once. | [`KnownIssueStallsBesideBrokenLinksInterruptService`](bug-stalls-beside-broken-links.md) |
| 8000010, 8100004 and 8600011 with `--noise always`; 5200139 and 70089 in seven modes | They pass, but only because the protocol has changed. Their causes were not traced. | |

We first suspected a full history beside hung disks in 500196, since only empty steps committed. The message trace showed 77 passes a second throughout.

## Fresh seeds

5,365 seeds from 20,000,000 on ran in equal shares of six modes, on six commits from 948487aa to 65106b9e. The first 575 had the old check. None failed a safety check.

| Mode | Failed seeds | Cause |
|---|---|---|
| Plain; `--admin` alone, or with `--ranges`, `--node-changes` or `--noise faults` | 1 of 4,470 | A batch waited behind two steps of 2 s each, and later ones overtook it. Its segment had apparently expired, so this is a case of the costly batch. |
| `--noise always` | 12 of 895 | Seven traces were read. In three, a score got no pass within its second; two of those had one replica. In one, removals slowed the steps. In three, takeovers stopped commits or started a recovery again. |

No fix for those was built. In 20020088, each stall gave the role to a controller with broken links, which started a recovery and resigned a second later. Delaying that recovery would keep the servers' states,
but would serve nothing for that second.

## The check

| Gap | Change |
|---|---|
| A replay was excused whenever it prepared a higher version than before, and each takeover or commit reset that version. So replays that started again for ever were excused, and one long step was not. | A replay is excused while it computes rows that it has not computed since the last fault. The docs give a replay no duration, so its speed has no other bound than a new row every 200 ms. |
| The healthy server of each group always held the newest checkpoint. | It is any member. If it holds none, one holder keeps its disk and its link to that server, as [the docs](../docs/failures.md#service-continues) require. |
| CI never used `--noise always`. | It runs 20 such seeds. All must be safe, and 18 live. |

The docs do not require that a controller reaches the holder. Without those links, 1 of 100 seeds of `--shape 2 6` failed, and with them none. The coordinator names only reporting servers as sources,
and starts a restore only from reported checkpoints. So the random faults spare those links, and `ServerCopiesNothingFromPeersThatNoControllerReaches` shows the bug.

No fix was built. Naming silent peers as sources would cure that scenario, but not the seed, in which the view still covered the partition. There the coordinator would have to give up a working view
for a checkpoint that it cannot confirm.

## Scenarios on fresh seeds

The seeds start at 20,000,000, except those of the last row.

| Test | Failed seeds | Cause |
|---|---|---|
| `PausedScorerGetsNoLongAttemptDiscarded` | 0 of 60 | It ran one seed, and now runs seven. |
| `WithdrawnSnapshotTest` | 0 of 100 | |
| `LongTrainingSliceCountsAsSeveral` | It has no randomness | The case that it lost, with long slices of both classes, has two tests beside it. |
| `RefusesNoBurstOfScores` | 1 of 60, with 42 refusals | Not traced. That is about the [known rate](bug-half-power-loss-refuses-scores.md). |
| `BusyServersGetFewRepeatedRequests` | 1 of 100, and none of the seeds 1 to 30 | 15.2% of the requests were repeated, and the test allows 15%. The hedge budget and the saved credit allow more, so this is no bug of the system. |
| `TimerTest`, with a period of 100 ms | 6 of the seeds 1 to 40 | The triple load is about 15% over the capacity, so each burst adds only 150 rows to the queue. The detector forgives 470 rows for the gap before the first burst, which looks like a stall, and needs 380 more. It therefore refuses from the sixth burst on, and the test expects the fifth. `SlightOverloadOfASlowTimerIsRefusedLate` shows it. A lower threshold was not tried, because it also protects the backlog of a stall. |

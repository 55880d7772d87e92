# One router for scoring and training

## Problem

The release had direct, grid, relay and star routing, two scoring stacks and seven failure detectors. Each partition held a
slice of every layer, so a pass made 120 requests at 40 partitions. Every training row also crossed the coordinator's
thread. The last commit with all of that is 046d975; 336c44a replaces it. [layer-placement.md](layer-placement.md) and
[pass-payloads.md](pass-payloads.md) cover the placement and the bytes, and [many-machines.md](many-machines.md) the results.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How rows reach the training routers | Gateways write segments to all controllers and submit only headers. Routers read their rows from controllers other than the coordinator. | The coordinator tells each gateway where to send its rows. That puts every gateway on the step's critical path, and replay would need a second way. |
| When an unused segment may be deleted | Each names the last version that may use it. A gateway writes an expired one again. | A timeout, which needs clocks that agree. |
| Who owns shards | Up to ten of the servers that answered backward requests, chosen after the passes. | Fixed owners. With hedging, who holds gradients is not known in advance. |
| When a server counts as stalled | Two nodes have pinged it in vain. One node's report alone takes longer, and blames the link. | Indirect probes as in SWIM. The coordinator is already a second observer. |
| A batch of seconds of work | Empty steps commit during its passes, and it gets its version at Prepare. | |
| A pass over its work budget | It is dropped before any gradient is added, and split. | |

A step aims for 400 ms, and a failed one is repeated at an eighth of its size, so that detection and repetition fit in a second.
Deltas still go from each owner to every member; no tree was built. Training directly from stage to stage was not built either.

## Faults found while integrating

| Symptom | Cause |
|---|---|
| A replay stalled | A gateway's pass named the state being replayed, and promoted it under the running attempt |
| A 1.9 s commit gap | A slow router answered every ping, so nothing reported it |
| 43% more requests under load | Resends were outside the hedge budget |
| Each step stalled for 5 s | Row reads were resent to the controller with the hung disk |
| A controller's event loop stalled | Every pass of a split batch decoded the whole batch there |
| An 828 ms gap after a cut, now 506 ms | A server's status counted as the reply to a ping |
| A batch was never applied | A small cluster commits 150 versions a second, so a write of 1 s expired every time. Each rewrite now lives longer |

The last four came from an independent review. A sweep of 5,000 seeds then failed in six, with three causes:

| Symptom | Cause |
|---|---|
| A replay never finished, or a healthy producer was refused | A leader still waited for a removed member of an old attempt, and reported it under each new one |
| Scores went stale during a large batch | No empty step could commit without expiring the batch's segment. Now it does, and the batch is written again |
| The coordinator changed every second or two | It resigned for a better controller, but a worse one that could not hear the better one took over first |

Later sweeps found three more, two of them caused by earlier fixes:

| Symptom | Cause |
|---|---|
| Scores went stale | Attempts that each rejected one batch followed each other with no commit between them |
| No batch was answered | A batch that took longer than any lifetime was started again for ever |
| A log file stayed for over a minute | A lost segment got a longer lifetime, as if it had expired |

## Rules that were added, not replaced

| Rule | Why no existing mechanism did its job |
|---|---|
| Replica weights | The replica selector sees only one router's requests, and a step's passes all start before any reply |
| A longer lifetime for an expired segment | Lifetimes count versions, and a small cluster commits them faster than a large write completes |
| Slower empty steps near the end of a lifetime | The step target used up the lifetime before a large batch finished |
| The sum of a server's silences in an attempt | Each other timeout covers one wait. It extends the sum that covered only awaited servers, and has shown no gain of its own |

The second and third rule both follow from counting empty steps against a lifetime. Counting only steps with batches might remove both, but
changes the log format and was not tried.

## Against the release

Scoring on one machine is as fast or faster, except that the stand-in's median latency at 1x rose by 44%. Training on wide rows and on the
deep network's batches is slower. [worker-threads.md](worker-threads.md) has the later profile. Our first guess was
that each stage has its own servers, so few passes leave most of them idle: 8 to 10 of 32 cores were idle while training fell behind.

## Sweeps of the scenarios

| Scenario | Failed runs | Cause | Change |
|---|---|---|---|
| `ServerIsSlow` | 3 of 400, with gaps of up to 1.3 s | The slow server was the router and the leader, for which no server waits. Its slices of 50 ms never made it a suspect. | Silences of 30 ms count for the last awaited server, unless its group shares them. A lower threshold for all servers would remove busy ones. |
| `PausedScorerDelaysNoScore` | 3 of 100 | A bulk request was hedged after 50 ms, or 100 ms before the first reply. | Its hedge delay follows the latency of live requests. |

Both then passed 100 seeds. The longest gap beside a slow server was 0.9 s, so its margin is small, and a build in which the new rule could not
fire passed too, after an unrelated change of timing.

# The check of the promises after the last fixes

It ran on `15c09a5e`. The only later change of the source is `train`'s rule for snowflake ids.

## A record of the clients' requests

A model that wrote none of the code recorded 11 runs on real processes, with 2,456 faults, 16 additions and 13 removals of nodes, and one upgrade from `622ba7d2` node by node.
All 77,688 applied batches and 389,419 scores matched the reference. Its checker caught 19 of 19 planted violations.

- The one violation came from a gateway that still ran `622ba7d2`: two scores had the commit token of the previous version, which this release fixes.
- With one failed node, no score was refused, and commits were at most 0.39 s apart. After a power loss of all nodes, scores returned within 1.9 s.
- The record does not cover latency, overload, memory errors, damaged disks, exports, files, Kafka or security. Those have their own tests.

## 3,000 new simulation seeds

The seeds 21,000,000 to 21,002,999 were spread evenly over six modes. None broke a safety check, and ten missed the liveness check.

| Seeds | Cause |
|---|---|
| 8 of the 500 with `--noise always` | Counted as the known issue of lasting stalls. Only one trace was read. |
| 21001959 with `--admin` | Steps of seconds filled the backlog, as in the known issue of costly batches |
| 21001860 | [New](bug-unreachable-rows-delay-empty-steps.md) |

## The reproductions of the faults of `622ba7d2`

199 of the 206 scripts hold.

| Scripts | Why they do not |
|---|---|
| A diluted backlog, a memory error with a matching checksum, a frozen clock, replaced machines | They are [known issues](../docs/known-issues.md). |
| The last copy on a learner | It passes `--accept-bare-majority` without the incident's id, which that now needs. `test_bare_majority_recovers_from_the_disk_of_a_new_learner` has the case. |
| The feed limit's state in an export | Its set-up sends a backlog, which now gets 409. |
| A healthy status during slow syncs | Its set-up allows 120 s for fsyncs that took 110 s in two other runs, and 102 s with `948487aa`. With a limit of 150 s, those two held. |

An earlier run, on `a99944ba` with a script on each core, had five more that did not hold: a slow peer's memory, which is a known issue, and four that measure time or capacity. Those held here.

## Speed

`948487aa` and `fa377a7d` ran `DURATION=60 bench/main-job 1` alternately on an otherwise idle machine with 32 cores. All six runs passed the gates and `verify`.

| Measure | `948487aa` | `fa377a7d` |
|---|---|---|
| Scores' p99, ms | 24.6, 22.0, 22.0 | 21.0, 21.5, 21.5 |
| Acknowledgements' p99, ms | 639, 336, 385 | 360, 418, 401 |
| Longest version gap, ms | 422, 234, 319 | 259, 319, 289 |

`simulate_load --training-load 0.1 --load 24` had 1.2% of the scores on time, and 0.2% with `622ba7d2`. So its loss since [the first measurement](queue-delay.md#results) is older than these fixes.

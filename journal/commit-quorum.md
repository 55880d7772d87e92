# Committing without late replicas

## Problem

On [noisy hosts](noisy-hosts.md), the largest wait of a step was for the last replica's `Prepared`: 78 of 422 ms ([step-traces.md](step-traces.md)).
That replica computes nothing that the step needs. A late one was evicted, and returned within a second.

## Design

[protocol.md](../docs/protocol.md#lagging-replicas) has the rules. Only the chosen options were built; the others were reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| How many replicas | Two in two failure domains, and half of the scorers | Only two. Trainers finish first, and version order makes every score use the new version at once, so scores would wait or go to two trainers. |
| The record's view | It includes lagging replicas | Only the prepared ones. Checkpoint writers and the status would change with each step, and a replica that is 5 ms late would not score for a whole step. |
| How gateways know a replica's state | By its refusal, which already makes a router avoid it for the pause timeout | A set of prepared replicas in the record. It is outdated within milliseconds. |
| Reports | The leader batches them for an eighth of the preparation, and acknowledges them. A member without an acknowledgement reports directly. | All direct: 400 messages a step instead of 40, on the one coordinator. |
| Who waits for everyone | Replays, rollbacks, and a batch larger than a pass | A quorum for them too. Scores would be held for seconds, and a large batch needs every replica's memory. |

The batching is also a grace period: on quiet hosts, a group usually sends one report.

Contributors must be in the quorum too. The first version left them out, so a contributor's memory error that the checksums miss could commit, and was only
corrected by a later replay. Sending a hash of the touched cells with the gradients would avoid the wait, but costs a cache miss for each gradient at both ends.

## Results

This change alone, on the baseline of [noisy-hosts.md](noisy-hosts.md) with `--seconds 10`, seeds 1 to 3:

| | Rows a second | Preparation, ms | Waiting for `prepared`, ms | Evictions a minute | Score p50 / p99, ms | Misses |
|---|---|---|---|---|---|---|
| Quiet, before | 80,000, 79,000, 78,000 | 34, 33, 26 | 9, 7, 7 | 0 | 14 / 33, 33, 29 | 0 |
| Quiet, after | 79,000, 80,000, 81,000 | 25, 28, 20 | 1, 2, 3 | 0 | 14 / 35, 30, 29 | 0 |
| Noisy, before | 17,000, 22,000, 45,000 | 64, 73, 110 | 45, 74, 102 | 54, 36, 30 | 23 / 59, 64, 65 | 3.2%, 3.4%, 4.2% |
| Noisy, after | 39,000, 53,000, 70,000 | 35, 36, 33 | 9, 3, 1 | 54, 30, 12 | 24 / 60, 61, 61 | **4.4%, 5.0%, 4.5%** |

What got worse or did not move:

- Noisy scores miss more often. The servers also train twice as much, and we did not separate the two causes.
- On quiet hosts, waits for forward replies rose from 19 to 27 ms, probably since lagging trainers get no share. The step fell only from 210 to 199 ms.
- Evictions hardly fell, and discarded attempts cost as much as before. We expect that the remaining ones are of contributors.

Those figures precede the first two corrections below. 24 saturated processes on four shared cores, one run each with this change alone:

| Share of the rate without a fault | Before | After |
|---|---|---|
| One slow server | 0.76 | 1.05 |
| Random pauses of 300 ms | 0.13 | 0.40 |

The rates without a fault ranged from 1,700 to 4,100 rows a second before, and from 3,400 to 4,600 after, so these shares are rough.

## What went wrong

- A paused scorer was still evicted after 360 ms: the coordinator had pinged it, and judged its silence although nobody waited for it. A lagging
  server that no node waits for now has the ping timeout.
- A server that ran 10 ms of every 100 was no longer named as slow. We first blamed the blind spot of a lone router, and that fix changed nothing. Each stall
  had become two samples under the limit of 50 ms: 42 ms until a hedge, and then the lag. `StepDelays` now adds them.

## A lagging survivor

With 2 x 3 servers, one replica of each group was paused for 90 ms, and then the other two were killed. The first version stopped commits and scores for 4.3 s in 4 of 4 runs,
against 0.1 to 0.4 s in e6a0ecc, and was reverted. `Recovery` waited 4.2 s for the silent holders, and then restored a checkpoint on every server.

| Option | Result |
|---|---|
| Do not wait for a holder whose connection is refused | Not built. It misses silent holders, and still replays a whole checkpoint interval. |
| The other groups undo their steps, and all replay | Not built. Exports, checkpoints and handles assume that a replica's version only grows. |
| A partial replay: the other groups read old versions, and prepare nothing | Chosen. It is so cheap that it waits for no holder. |

Real processes, one run for each fault, with a check of 13,178 requests:

| The survivor was | The holders were | Commit gap, s | Score gap, s |
|---|---|---|---|
| Paused | Killed | 0.10 and 0.14 | 0.11 |
| Cut off | Killed | 0.42 | 0.39 |
| Cut off | Cut off | 0.47 | 0.72 |

The simulation found three errors:

- Dead servers that had not yet left the view counted as holders, and others were admitted on their last reports. That took 1.3 s. Both now need a server that answers pings.
- A coordinator that took over during a full replay admitted servers that held the position, into groups that it thought were ahead. They declined for ever. The view now only shrinks during a partial replay.
- A leader's report was lost after it had acknowledged the members. It still waited for a dropped member, so it never answered that it was idle, and the attempt
  lasted until its timeout: 80 s in a replay that had failed often. A leader now repeats its entries when the coordinator asks.

# Committing without late replicas

**Not in the product.** Commit 6b64fc2f has this design, and the next commit reverts it, because of the first two items of [What remains](#what-remains).

## Problem

On [noisy hosts](noisy-hosts.md), the largest wait of a step was for the last replica's `Prepared`: 78 of 422 ms ([step-traces.md](step-traces.md)).
That replica computes nothing that the step needs. A late one was evicted, and returned within a second.

## Design

The section "Lagging replicas" of docs/protocol.md in 6b64fc2f has the rules. Only the chosen options were built; the others were reasoned.

| Question | Chosen | Rejected |
|---|---|---|
| How many replicas | Two in two failure domains, and half of the scorers | Only two. Trainers finish first, and version order makes every score use the new version at once, so scores would wait or go to two trainers. |
| The record's view | It includes lagging replicas | Only the prepared ones. Checkpoint writers and the status would change with each step, and a replica that is 5 ms late would not score for a whole step. |
| How gateways know a replica's state | By its refusal, which already makes a router avoid it for the pause timeout | A set of prepared replicas in the record. It is outdated within milliseconds. |
| Reports | The leader batches them for an eighth of the preparation, and acknowledges them. A member without an acknowledgement reports directly. | All direct: 400 messages a step instead of 40, on the one coordinator. |
| Who waits for everyone | Replays, rollbacks, and a batch larger than a pass | A quorum for them too. Scores would be held for seconds, and a large batch needs every replica's memory. |

The batching is also a grace period: on quiet hosts, a group usually sends one report.

A contributor need not be in the quorum. Its passes verify the checksums of what they read, and an owner's overwritten values are still compared
with another replica's. A contributor's error that the checksums miss can now commit, and is then corrected by the replay that follows its scrub.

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

## What remains

**A lagging survivor interrupts service.** With 2 x 3 servers, one replica of each group was paused or cut off for 90 ms, and then the other two were killed.
Commits and scores stopped for 4.3 s in 4 of 4 runs, against 0.1 to 0.4 s in e6a0ecc. [failures.md](../docs/failures.md#service-continues) promises service with one healthy
server of each group. The survivor lacks a committed step, so the log must be replayed, and `Recovery::MaySupplyState` probably first waits for the
silent holders. Not waiting for a holder whose connection is refused would shorten the outage. Only waiting for every replica removes it.

**Its checks are incomplete.** The simulation's `OwnershipChecker` checks neither the half of the scorers nor the whole view for a large batch.
The planted bugs and the system tests of rollbacks, exports and restarts were not run. A check of 125,030 client requests under faults found no wrong answer.

Joiners and the readmission backoff remain, since contributors are still evicted. They can go once a late contributor costs only its own passes.

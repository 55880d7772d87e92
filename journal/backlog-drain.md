# Scores while a training backlog drains

## Problem

On 400 machines, 622ba7d2 lost all power under the base load. Scores returned 30 s after the restart. Then over half were late for 12 s, with a p50 of 80 ms. That run was not traced, and its client, which was not `bench`, is lost.
In another run, that client resent every batch after 0.4 s.

## The trace

An experimental build logged each node's time, each part of a score and the batches in and out, once a second. It ran on 400 one-core servers and 16 gateways, under `bench` at 1x, without any change below. **The collapse did not repeat,** in this one run or in the simulator.

| Seconds after the first score | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Late scores, % | 5.6 | 3.7 | 4.1 | 8.8 | **15.6** | 6.3 | 3.4 | 5.9 | 10.2 | 8.1 | 5.3 |
| Batches that reached the gateways | 0 | 28 | 585 | 4,360 | **5,618** | 2,469 | 572 | 469 | 550 | 868 | 503 |

In the ten seconds before the loss, 4.7% to 10.2% were late, on unusually slow hosts. The backlog was gone after 12 s. Most suspects were cleared:

| Suspect | Finding |
|---|---|
| Few replicas in the view, which also feed their peers | All 400 were in the view before the first score, because the replay takes longer than the slowest load. Concurrent copies are [paced](bug-rejoining-servers-delay-scores.md) nevertheless. |
| The servers' priority for an overdue step | It applied to thousands of slices a second, since a server hears of empty steps late. But a live request's mean time on a server stayed at 0.2 to 0.3 ms. |
| Checkpoints, page faults, the scrub | The mean server was 60% idle. It spent under 1% of its time on checkpoints and transfers, and 3% on the scrub. |
| No spare scorers | A small effect; see below. |
| **Batches that arrive at the gateways** | The worst second had the most, and half of them were not acknowledged. `bench` narrows its window after a 429. A client that does not can send many more. |

## Clients that resend without a limit

One gateway with one thread had a core of its own and 1,500 scores a second. For 7 s, other connections pipelined batches of 100 rows as fast as it read them, into a full backlog. Most got 429, after their bodies had been decrypted and parsed.
One second had a p50 of 86 ms, without any tunnel. So this can cause the collapse, although we cannot show that it did.

| Connections | | Late scores, % | Score p50, ms | Score p99, ms |
|---|---|---|---|---|
| 48 | Before | 16.6, 0, 0.3 | 20, 5.6, 7.8 | 168, 19, 36 |
| | **With `ResendLimiter`** | 0.3, 0, 0 | 2.4, 2.0, 2.1 | 28, 12, 23 |
| 300 | Before | 2.7, 3.6, 14.8 | 7.9, 8.7, 13.6 | 98, 68, 143 |
| | **With `ResendLimiter`** | 0, 0.03, 0 | 2.2, 2.4, 1.8 | 13, 35, 29 |

The runs alternated, and the figures include 3 s without batches. After each 429, one later batch of that connection counts as a resend. A thread that serves scores takes 20 MB of resends a second, and does not read a connection while its resend waits.
That wait is at most the 1 s of `Retry-After`. A connection that is not refused never waits, and neither does any on a thread without scores. A connection remembers 16 refusals, a bound that was added after these runs; one more run with it had no late score.

| Rejected by reasoning | Why |
|---|---|
| A cap on all training bytes beside scores | It would cap what one gateway can train, and make a live producer wait behind a backfill. |
| Limiting a connection for some time after a 429 | A short time lets a flood through. A long one outlasts the backlog, and leaves the servers idle. |
| Delaying only the 429 | A client that pipelines, or resends on a timer, does not wait for it. |

Resends of batches that are still pending get no 429, and are not limited. The cost for a drain of over 28,000 rows a second on each thread was not measured.

## Changes that were not kept

Each was switched every 2 to 8 s, at 25,000 scores and 170,000 offered rows a second on the 400 machines. Cells are changes in percent, with their standard errors.

| Variant | Score p50 | Late scores |
|---|---|---|
| A short live slice is charged by its duration, and live scoring saves eight slices | +0.2 ± 2.1 | -2 ± 12 |
| Gateways parse batches on the event loop, as now, rather than all in the background | +0.4 ± 2.0 | +8 ± 12 |
| Gateways keep their spare scorers during a backlog | **-5.0 ± 2.0** | -21 ± 12 |
| The same in a second run, on quieter hosts, with 190,000 rows | -0.6 ± 1.6 | +18 ± 34 |

Spares cost 2% ± 4% of the training rate there. But where a request is costly, they starve training: `CommitGapSeedsTest.ScorerPaused` never drained its backlog in 4 of 12 seeds if a gateway kept them until most scorers were busy,
and in at least 5 of 24 if it kept them until one was. A gain in one of two runs is not worth that.

## Slow version reads after a large step (open)

At 130,000 rows a second, version reads took 13 to 15 ms instead of 5 for the 40 ms after each commit, on all gateways. 0.8% of the rows waited over 25 ms for theirs. At 1x, they took 7 ms for 8 ms.

Applying the record does not explain that. In four traced seconds, the longest event of the three followers on quiet hosts took 1 to 10 ms, and a version read awaits no disk. The coordinator's took 12 to 20 ms.
We suspect the next step's row reads, which start at the commit and grow with the step as the delay does: each follower sends 2 to 4 MB a second, mostly then, through the tunnel that also carries its version replies. So no majority is idle. That was not tested.
Reading rows from only a minority of the controllers would test it. Heartbeats also take 3% to 12% of each controller's event loop, probably because each carries the head, which is hashed again.

## How long a live request can wait on a server

The longest unbroken piece of each kind in a second, in ms, over the 20 s after the first score. Only seconds with at most 1% of steal time count. The times include preemption by the tunnel.

| | Median second | 90% | 99% |
|---|---|---|---|
| A slice of the scrub | 0.7 | 1.6 | 3.3 |
| A slice of a preparation | 1.2 | 3.7 | 7.7 |
| A slice of a training pass | 2.0 | 4.0 | 12.6 |
| Flushing the links | 2.2 | 4.8 | 8.1 |
| **Routing a training pass's hop**, which is not sliced | **7.1** | **14.0** | **20.8** |

So a dedicated scorer delays a score by little. A spare that is also a router delays it by more, until the hedge. Not tried: slicing a hop's sends, and choosing spares that do not route.

## From the restart to the first score

| Phase | Half / 90% / the last server, s after the restart |
|---|---|
| The initial network is generated | 5.6 / 8.4 / 14.2 |
| The checkpoint is restored, in 0.6 s from the own disk or 1.5 s from a peer | 6.7 / 9.2 / 17.4 |
| The replay starts, having waited up to 3 s for the last servers | 10.6 |
| 40 steps of 10,000 rows are replayed, at 260 ms each | **20.9** |

At the base load, steps follow each other without a gap, and most of a step's time is fixed. So **a replay takes about as long as the checkpoint is old**, and steps cannot be merged, since each reads its predecessor's result. Nothing here was changed. What could help:

- Synced [delta logs](delta-log.md), from which a recovery starts: up to 9 s. They are not synced, and the coordinator knows only checkpoints.
- Starting the replay once most of each group is ready: 1 to 2 s.
- Fewer retries. The new coordinator's first record makes the version fresh for 2 s, while no server holds it. Gateways then sent 360,000 requests in 3 s, which loading servers declined. We estimate 0.5 s.

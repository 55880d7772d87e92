# Deterministic simulation

## Problem

The state machines had hardly run. Real processes reach few interleavings a minute, and a failure
there cannot be replayed. The simulation runs about 170 simulated seconds in each CPU second.

## Choices

- **The register is the truth.** The checker replays each record at the instant that it lands, so it
  knows every version's true commit time and never has to search for a linearization.
- **Clients score rows from a pool of six.** The reference scores the pool at each version, so it
  needs no old versions.
- **Each seed enables only some faults.** With all of them the cluster would mostly be down.
- **A timer that fires early calls nothing.** An extra `Advance` would hide a wrong deadline.
- **Bugs are planted from outside**, by rewritten messages or in a copy of the source.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A server obeyed its last restoring directive after the replay had advanced it, so a recovery restarted without end. | 9 of the first 40 seeds | The directive is dropped once it is met. |
| A coordinator that could send but not receive kept its role, and scores were refused until the cut ended. | A scenario. Random runs missed it, because their cuts end. | Heartbeats claim the role only while a majority is heard. |
| A wiped server was healthy before it held its partner's copy again. Wiping that partner next lost the partition. | 2 of 3,000 seeds, once runs had idle periods | Health requires enough copies of the checkpoint. |
| With most servers down after a power failure, each coordinator resigned before its recovery could start. | 6 of 2,000 seeds, once some nodes stayed down | No resignation while each partition has a live server. |
| A partner that restarted during a checkpoint blocked checkpoints for 20 s. | Reading the seed with the slowest return to health | A link failure drops the partner, and so do four unanswered polls. A shorter timeout alone would have dropped partners with slow disks. |
| A disk error never cleared on an idle cluster. | 1 of 1,000 seeds | The server retries the write. |
| The trainer count could fall to 0, and the coordinator divided by it. | A crash within 1,100 seeds, once 3 replicas could have dedicated trainers | The count has a minimum. |

No run has shown a wrong logit, digest, version order or duplicate.

## What was wrong with the simulation

After the first fix, 3,000 seeds passed, and five of the bugs above were still there. Every fault
healed, training never stopped, and every snapshot fitted one chunk. Idle periods and lasting outages
each exposed more. Large models have not, so far.

The first mutation run missed 2 of 15 bugs in 300 seeds, and saw another in only 2:

| Mutation | Failing seeds at first | Remedy | Then |
|---|---|---|---|
| Commit before the segments are synced | 0 of 300 | Check the order of messages directly | 44 of 100 |
| Acknowledge before the record is published | 2 of 300 | The same | 100 of 100 |
| Prepare without checking the pass count | 0 of 300 | A scenario; it is reachable only in the first step | Caught |

Two remain rare: a step proposed on a ledger that lags (1 of 300), and version reads answered before
the register is read (2 of 300). Bugs of that kind need the 10,000 seeds, not only those of CI.

Two failures were the test's own. Some drawn work limits rejected every batch, so models are now drawn
until only heavy rows exceed the limit. And a lasting outage began while another controller's disk was
still full, which took two of three down; it now waits until that disk has space.

## A slow server

A server that is hundreds of times slower but answers probes caused commit gaps of up to 1,105 ms, and the
scenario's limit was raised from 1 s to 1.5 s for a while. The guess was that the server raises the average
from which lateness is judged. It does, but the gap came from a timer: the 400 ms for which a server had to be
the only busy one started again in each phase of the attempt.

| Option | Verdict |
|---|---|
| Cap the delay before probes | Not built. Ordinary steps on 400 machines would be probed, at about 240 us a message. |
| Add up a server's delays across attempts | Not built. The slowest healthy machine would be removed sooner or later. |
| Add them up within one attempt, with a limit of 350 ms | Chosen: at most 658 ms in 210 seeds. The two parts were not measured separately. The scenario requires 1 s again. |

The probe timeout stays at 120 ms, because the real machines stall for up to 100 ms. It now counts from when
three quarters of the servers have answered, so that the coordinator's own delay is not part of it.

## Threads that did not scale

10,000 seeds on 32 threads stopped finishing in minutes, and we suspected a seed that hangs, or the new shapes with 4
to 6 replicas. Neither was true: 5,000 seeds passed as single processes, most in under a second. The server had begun to
call `malloc_trim` after each load. That locks every thread's arena and flushes every core's TLB, at each simulated
restart. The call is now in the node process. 200 seeds on 5 shared cores went from 34 s, with 28 s in the kernel, to
12 s, with 0.5 s.

# The commit gap after a pause, and stalls while staging

## Problem

On 400 one-core machines with steps of 0.4 s, a pause of one node left a commit gap of 1.06 s, and 4% to 29%
of scores missed in the second after it. Nothing below has been measured on those machines.

## The gap

The code showed four causes, whose shares in that run we do not know:

- An attempt was probed only after 1.5 times its usual duration, and then on all 400 servers: 800 messages,
  which cost the coordinator's machine 0.2 s of CPU.
- Any silent server restarted the attempt, even a scorer, which only stages the step.
- The retry was not always smaller. A coordinator that has seen only large steps took their whole duration for
  fixed cost, and concluded that fewer rows would not help.
- The next step was the largest allowed, as estimated from the fastest attempt, while one group lacked an owner.

The changes:

| Change | Reason |
|---|---|
| Probes start 50 ms after results stop arriving, and go to the oldest awaited lineup or subtrees | A round has 40 probes, not 400. It grows to all participants if two servers are silent. |
| A silent server is also probed through two members of its group | A stalled link to the coordinator holds back both the result and the probe's reply, so earlier probes would otherwise remove more healthy servers. |
| A probed server reports its staging directly, and the attempt drops silent followers | The first server of a subtree otherwise waits for the silent one. |
| The retry, and a new coordinator's first step, have an eighth of the rows | |
| A step's size follows the median of the last five rates and the smallest group's owner count | A mean would shrink the steps after each stall, which once collapsed throughput. |
| Servers keep their reporting times when the coordinator changes | 400 reports and 400 directives came just before its first step. |

`commit_gap_test.cc` at 40 x 10, in simulated time. Each cell has the median and the maximum, over 12 seeds, of a
seed's longest gap in ms. The changes were measured only together, and messages cost no CPU in the simulation.

| Fault | Before (c0b0a60) | After |
|---|---|---|
| None | 390, 429 | 386, 431 |
| A scorer is paused | 619, 783 | 508, 562 |
| A trainer is paused | 580, 774 | 573, 636 |
| The coordinator is paused | 572, 616 | 463, 477 |
| Links stall for 200 to 300 ms | 697, 782 | 651, 679 |

Over those 12 seeds and 12 at 4 x 6, link stalls removed six healthy servers before, and none after. The price is a
later removal of a server that is only slow: the longest gap in 160 seeds rose from 655 to 727 ms.

The scenario's first version drew a model for each seed. Deep models then took up to 998 ms a step with no
fault, and 1,066 ms with one. That limit is real: a pause adds about 200 ms to a step, so 400 ms needs steps of
200 ms, and a saturated cluster's steps of 700 ms leave little of the second. A lower target was not tried; it
would also add trainers at a lower load, and so leave fewer scorers.

## Stalls while staging

We expected staging to be long. It is not: one of the stand-in's 40 partitions takes 2 ms of CPU for 20,000 rows
and 6 ms for 80,000. The deltas of 14 steps of 4,000 to 80,000 rows were recorded and staged again on one thread,
two of them twice, with each engine call timed in thread CPU time. Three alternating runs:

| Variant | Longest call, ms |
|---|---|
| Before | 19.1, 13.8, 12.2 |
| The heap is touched after `malloc_trim` | 14.2, 0.8, 9.5 |
| The four buffers of old lines are also touched while loading, and a discarded step's is kept | 0.6, 0.8, 1.4 |

The long calls were huge page faults, about 8 ms each when the host has not backed the page yet. They came
whenever a step was the largest that its buffer had held. And the server had been touching its heap to no effect,
because `malloc_trim` after the load released those pages again.

On a running 2 x 6 cluster with TLS and partitions of the same size, an iteration of a scorer's event loop that
received deltas took at most 1.5 ms. Stalls of 6 to 10 ms remained, five to eight on each of four scorers in 55 s. On the
two scorers that we examined, all came in steps with at least a third more delta bytes than those of 80,000 rows,
which outgrow the 10 MiB of a buffer. A larger reserve would bring a connection close to 12 bytes. Faulting pages on another thread was not built,
since a one-core machine would wait for the host all the same.

## The coordinator's own work

In a profile of the simulation with 1,000 servers, answering reports took about 1% of a core, of which 40% was
listing peers and about a fifth choosing checkpoint writers. Writers are now chosen once for each supervision, whose
interval grows with the cluster. Peer lists are not cached: at about 3 us each they cost a hundredth of the message
that carries them, and they change all the time while links are being opened.

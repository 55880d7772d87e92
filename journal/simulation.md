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

## Faults, checks and results as of dd71d737

### A random run

A run has 1 to 24 partitions, 1 to 7 replicas of each, 1, 3 or 5 controllers and 1 to 3 gateways. Most runs place by
layer with unequal groups, and most shrink the limits in `Tuning`, so that small batches take the paths of large ones. Producers
resend batches, also through two gateways at once, with other content and with rows over the work
limit. A scorer alternates between the gateways. Each seed enables some of these faults for 12 to 48
simulated seconds:

| Part | Faults |
|---|---|
| Processes | Kills, power loss and pauses of up to 8 s, at random times, on a chosen message type or on a commit. They hit one node, a replica group, half of all nodes or all. A CPU may be up to 512 times slower. |
| Network | Reordering, loss, delays of up to 3 s, and cuts in one or both directions that drop messages or deliver them later. |
| Noisy hosts | Only with `--noise`. Hosts stall for 2 to 400 ms and up to 61% of the time, and links for 200 to 380 ms. `--noise always` continues while progress is expected, which some seeds then miss. |
| Clocks | An offset for each machine, which changes when it loses power. |
| Disks | Power loss keeps any subset of the unsynced names and any prefix of the unsynced bytes, some as zeros. Jobs die between two writes. Disks are slow, full, corrupt, empty or an old copy. |
| Register | Timeouts, whose writes land up to 5 s later or never. It needs a majority of voters, and a restarted controller votes by the bootstrap protocol's rule. |

Disks are corrupted or replaced one at a time, each after every node has been healthy. Corruption
that no node has read yet ends the damage to disks of that role.

Then every node must become healthy, every batch get its answer and every gateway serve scores,
each within a minute. Half of the runs repeat the last two with a failure domain and a minority of
controllers down. Then all power fails, and the cluster must recover once more.

A run without unnoticed corruption ends with a minute of **partial faults**; in CI, one run in five does. It draws a healthy
part: a majority of controllers, some gateways, and one server with a checkpoint for each partition. Elsewhere, up to 80% of a node's
links break in one or both directions, disks hang, and links open late, as after slow name lookups. A whole group may restart meanwhile.

### Checks

| Promise | Check |
|---|---|
| Each batch is applied exactly once, and never after a refusal | Each record that lands in the register is compared with what clients sent and were told. |
| Acknowledged steps survive | A majority has reported its disk writes before each commit and answer, and the last power failure loses nothing. |
| Steps are whole, and scores exact | The reference replays each record. Every digest and logit must match bit for bit. |
| Versions never go backward | Each reply is at least the newest version that any client had seen when it was requested. |
| Scores are at most 2 s old | True time since the commit. The age that the gateway reports may not be lower. |
| One owner computes each parameter | Deltas come only from owners and do not overlap. A step commits only after [enough replicas](../docs/protocol.md#lagging-replicas) have prepared it, and no node names an uncommitted state. |
| Each row counts once in its step | Each row of a committed batch is in exactly one execution of the cut, and no other row is. All groups use the same cut, on the state that it was computed on. |
| Changes of the nodes are safe | Each configuration follows the last, skips no state and keeps each group's minimum. An attempt has one configuration, and no removed server. Every change completes within a minute of the last fault. |
| A healthy part serves | From 5 s after each partial fault, at least as many gateways serve every score, and answer every batch within 5 s, as the healthy part has. A replay does not count while it advances, nor do 5 s of loading checkpoints. |
| The status shows an outage | Between two served scores, a gateway's status is positive for at most 2 s. |
| Each node's state is consistent | `Node::CheckInvariants` runs after every event, on the node that handled it. |
| Disk use is bounded | Old log files are deleted, and peak use stays level over 360 checkpoint intervals. |

A node that halts fails the run, unless its disk is full. `simulate` counts the seeds that reach each
of 42 rare branches, and CI fails if its seeds miss one. Seeds 1 to 10,000 pass on 2dfaa8f. In the 6,868 with partial faults, the
longest outage, not counting replay, was 4.2 s.

Seeds 1 to 300 cover 7 simulated hours and 210 million events. The rarest branches, such as a pass over its
budget, are reached by about one seed in 100.

### Scenarios

`availability_test.cc` injects one fault under load, and requires that no score is refused and that a step commits
every second. Two of its placements have 3 or 10 partitions of 3 replicas, and two are cut by layer with groups of 2 to 8.
These are the worst of 30 seeds for each, in simulated time, on links of 0.05 to 0.4 ms. They show
the protocol's timeouts, and say nothing about real machines' speed.

| Fault | Longest commit gap | Slowest score |
|---|---|---|
| A server is paused for 2 or 20 s, or flaps | 378 ms | 46 ms |
| A server loses power or is cut off | 429 ms | 42 ms |
| A server is killed | 109 ms | 4 ms |
| A server is 30 to 1,920 times slower | 855 ms | 42 ms |
| Two servers are cut off from each other | 454 ms | 10 ms |
| A training router is cut off from the coordinator | 506 ms | 10 ms |
| The coordinator is paused, loses power or has a full disk | 234 ms | 10 ms |
| The coordinator is cut off from all nodes | 685 ms | 9 ms |
| Another controller is paused, killed, or cut off from the coordinator or a router | 145 ms | 22 ms |
| The disks of a minority of the controllers hang | 110 ms | 10 ms |
| A model replica and the coordinator lose power | 552 ms | 201 ms |
| A replica group and the controllers restart in turn | 334 ms | 10 ms |
| Floods of duplicates, or of rows over the work limit | 68 ms | 10 ms |

`commit_gap_test.cc` has dedicated trainers and steps of about 400 ms, and the same requirements. The table has the
median and the maximum of each seed's longest commit gap.

| Fault | 24 servers, 30 seeds | 398 servers by layer, 3 seeds |
|---|---|---|
| None | 462, 505 ms | 435, 444 ms |
| A scorer is paused | 706, 758 ms | 612, 662 ms |
| A trainer is paused | 566, 887 ms | 432, 649 ms |
| The coordinator is paused | 473, 570 ms | 455, 483 ms |
| Single links stall for 200 to 300 ms; no server leaves the view | 691, 755 ms | 645, 648 ms |

`recovery_test.cc` covers wipes of every disk in turn, corrupt checkpoints and logs, repeated power
failures, lasting outages, and 1,000 servers of which half die after preparing a step.
`failing_batches_test.cc` makes chosen batches fail or hang on every server.
`large_batch_test.cc` applies, rejects and replays batches that are split over several passes.
`long_batch_test.cc` does so for batches with a long preparation, passes that outlast a segment, or too much work or memory.
`routing_test.cc` bounds the latency and the repeated requests of hedged passes.
`frame_count_test.cc` shows that a pass's frames depend on servers and layers, and not on neurons.

### Planted bugs

`planted_bugs_test.cc` plants seven bugs in CI, through rewritten messages and a disk that ignores
syncs. `plant_bugs.py` plants 25 in a copy of the source, such as committing on one prepared
replica, acknowledging before the log is synced, reading the version from one controller and
skipping the duplicate check. Every one is caught.

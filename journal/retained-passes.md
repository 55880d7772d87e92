# Keeping finished work

## Problem

A step needed every server that routed a pass or held gradients. One that paused for 300 ms was removed from the view after about 200 ms, and the step was
computed again from its first row. [Choosing fast trainers](fast-trainers.md) cannot predict such a pause, and [the commit quorum](commit-quorum.md) spares only servers without passes.
With a pause twice a second on 24 simulated servers, discarded attempts took 76 of a step's 212 ms, and training kept 0.66 of its rate.

## Design

The section [Late servers](../docs/protocol.md#late-servers) has the rules. They rest on one fact: a backward request gives the same integer sums on every replica.
So any work may be done twice, and only the choice of what counts must be exact.

| Question | Chosen | Rejected, by reasoning unless it has figures |
|---|---|---|
| How gradients stay separable | Each backward request flushes its own table into immutable runs. The encoder already merged runs, so a cut is only a list of them. | Subtracting from one table needs the trace or the requests until the step ends, and a second computation on the critical path. |
| A late backward reply | Hedged, with the forward request attached: one hop on one server | Repeating the pass costs six hops on 40 servers. |
| A late router or contributor | Its passes are executed again, whole | Repeating only its requests needs the routers to keep all payloads until the commit, and fails if the router is late too. |
| The batches of a late pass | They stay in the step | A deadline that defers them must respect the queue's order, label runs and admission, which were decided for the whole step. |
| When to give up a preparation | Once the repeated passes have finished first | A timeout. The race needs no estimate, and a wrong suspicion costs only CPU. |
| Who is late | No answer to a probe within three times the 90th percentile of round trips, and at least 15 ms | The failure detector's silence. Pinging sooner would also remove servers sooner. |

A backward request refers to positions in a forward reply, whose order depends on how the server divided the rows among its threads. We noticed that only while reading the
code; the simulation has one thread. The repeated request therefore names the number of ranges and the reply's hash, which also compares two replicas' results.

## Mirrored passes

The commit "Try mirrored passes" has the second design, and the next commit reverts it. Each request goes to two replicas, the first reply counts, and a cut takes
the mirror's gradients if the first replica is late. It still needs everything above: a late router, and the choice of one copy of each request.

## Measurements

One program ran all three designs. "Merged" is the earlier one, with the commit quorum.

24 simulated servers, with the command of [noisy-hosts.md](noisy-hosts.md#one-slow-server-of-24), seeds 1 and 2, in thousand rows a second:

| | Quiet | A pause of 300 ms twice a second | Share | Evictions a minute |
|---|---|---|---|---|
| Merged | 24.0, 27.8 | 13.7, 16.2 | 0.57, 0.58 | 105, 90 |
| Retained, chosen | 22.4, 26.6 | 19.2, 21.4 | 0.86, 0.81 | 0 |
| Mirrored | 15.9, 18.2 | 13.6, 16.2 | 0.86, 0.89 | 0 |

24 saturated processes on four cores of a very busy machine, with 10 s of the same pauses between two phases of 6 s without. The applied rows equalled the acknowledged ones.
The runs alternated, but are too few and too noisy for more than the order.

| | Rows a second without; with pauses | Share | View changes | Servers' CPU for a row, ms |
|---|---|---|---|---|
| Merged | 6,400; 1,900 and 6,700; 1,300 | 0.29, 0.19 | 24, 26 | 0.35 to 0.42 |
| Retained | 7,600; 5,000 and 8,500; 7,400 | **0.66**, 0.87 | 2, 0 | 0.36 to 0.39 |
| Mirrored | 6,200; 5,400 | 0.87 | 0 | 0.45, 0.60 |

A first run of the retained design, whose size limit was still growing, had 0.62, and 1.00 with one slow server. We did not trace the two view changes of the run with 0.66.

398 simulated servers with 200,000 rows a second offered, in thousand rows a second. A run has only six or seven steps, so distrust differences under 30%.

```
build/bin/simulate_load --load 0.016 --training-load 5 --row-scale 25 --warmup-seconds 4 --seconds 4 --noise noisy --seed 1
```

| | Quiet, seed 1 | Noisy, seeds 1, 2, 3 | Wait for forward replies, noisy, ms |
|---|---|---|---|
| Merged | 204 | 154, 97 | 133, 260 |
| Mirrored | 74 | 53, 60 | 157, 238 |
| Retained | **181** | **120, 87**, 92 | 138, 233, 277 |
| Retained, rows read in no time | 168 | 140 | 83 |
| Retained, hedges after the median reply | | 75, 70 | 132, 213 |
| Retained, suspension for a delay over half the busy time | | 133, 89, 129 | 96, 198, 135 |
| The same, with cancellations | | 132, -, 101 | 57, -, 123 |
| The same, with cancellations and hedges after the median | | 127, -, 117 | 52, -, 141 |
| Retained, suspension for a delay over the busy time | 178 | 114, 91, 138 | 64, 146, 113 |

The product has the last two rows together, and no early hedge under 20 ms. That combination was not measured.

- **Retained passes are slower than merged ones in this model.** It charges 200 ns for each partial sum, and separate tables have 2.5 times as many for a row, since a simulated pass has ten rows.
  Real processes showed no such cost, so the model overstates it; by how much is unknown. Merged sums lost 62 and 202 ms a step to discarded attempts.
- **Mirroring fails where it was meant to be free.** The median server is 15% busy, but the trainers of the last layer are at 60% to 77%, and they set the rate.
- **Prefetching rows would gain nothing at capacity,** and was not built. The last pass waits 70 ms for its rows, but the busiest servers work on earlier passes meanwhile. On 400 machines that wait was 15 ms of 560.
- **Early hedges alone cost a third of the rate**, since the slow server still computed every request. With cancellations they cost nothing here. They are for hosts that stay two or three times slower, which
  the model lacks: on 400 machines most passes had finished after 270 ms, and a few trainers took 225 ms more.
- **Suspensions fed themselves.** In a traced run, a group of the last layer lost four adjacent trainers of eight, and a neighbour got 75 passes instead of 27. Queueing counts as delay, and routers reach only three trainers of a group.
- **A new cut costs 200 to 400 ms on 398 servers**, since every group prepares again. So it saves little time there unless the pause is long, but it removes no server.

## Roofline

A quiet simulated step of 104,000 rows takes 574 ms: passes 431, gradients 20, deltas 79, preparation 72 and commit 5, on the critical paths of its attempts.

| Limit, in the cost model | Rows a second |
|---|---|
| Reached | 181,000 |
| The busiest trainer always busy, as estimated in [step-traces.md](step-traces.md#roofline) for merged sums | 260,000 |
| All servers equally busy, likewise | 850,000 |

Most of the distance is balance, not waiting: 40 trainers of the last layer work while 188 others are a quarter busy and 170 scorers idle. The next steps are more
trainers in those groups, or their scorers under a backlog. A deadline that defers late passes would shorten steps, but a group that is always last would still have to compute every row.

## What went wrong

- A slow server was suspended seconds later than before. It now lagged most of the time instead of being removed, and the selection saw no lagging server.
- When most of a group lost power, its late trainers were spared for 500 ms, because the scorers, which nobody had probed, counted as their substitutes. A late server's group is now probed too.

## What remains

- The rules that remove silent or slow servers stay. Groups of two, replays and large batches still need every server, and only those rules end such a wait.
- A step whose passes are too slow still restarts from an eighth of its size. One that is only preparing no longer does.
- A group's second failure in one attempt repeats the whole step.

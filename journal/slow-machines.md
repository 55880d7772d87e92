# Slow machines, and the tail of a wide pass

A scoring pass over 40 partitions has ten hops, and waits for the slowest machine at each.
[routing.md](routing.md) describes the machines. Unless stated, each figure is one run of 8 to 10 s on
the stand-in, and machines differ between the runs of different sections.

## Where the tail came from

Leaders traced each member's response time. Three causes showed, and none was our computing.

**The tunnel's keepalives.** On 127 machines an idle pass took 22 ms at p50 and 56 ms at p99. The late
ones came together, every 2 s: the tunnel then sends four packets to every peer. Above 256 machines it
does so only for peers that were sent to in the last half minute. So every open link costs latency.

The design had said to keep every standby link open: 130 on each server, and 400 on each gateway. A
scorer now keeps about 25, and a gateway uses only its own share of the leaders. On 400 machines the
period was no longer visible. On 127 it cannot be avoided.

**Hosts that are short of CPU.** One trainer with 43% steal time held its whole replica to 15,000 rows a
second, while the others were 60% idle. About one machine in twenty was like that.

**Short stalls everywhere.** 0.8% of responses were over 4 ms later than their group's median. The worst
fifth of the machines had only 56% of those, and a machine's lateness correlated 0.6 with itself a minute
later and 0.3 a quarter of an hour earlier. Passes that overlapped on one lineup were no slower.

## Training: shares by speed

Each group now divides the passes among its trainers by their measured delay, with a relay's pass
counted four times. On 400 machines with five trainers in each group:

| Change | Rows a second |
|---|---|
| First run, with shares by speed | 5,000 to 18,000 |
| Equal shares, some minutes later | about 45,000 |
| Shares by speed, steps of 600 ms, fewer probes, no smaller step after a single stall | about 90,000 |

The first row was a collapse. Single links stalled for 200 to 300 ms. Each stall started probes of all
400 servers every 50 ms, and shrank the step although the stall did not depend on its size. The last
row changes several things at once, and their own gains were not separated.

The stalls were retransmission timeouts in the tunnel, mostly at a link's first large transfer. A kept
link between servers now carries 256 KiB of padding when it opens. Frames over 100 ms late on a single
link fell from 17 to 36 in a run to 5 to 8, together with the change in the next section.

## Scoring: changing positions

A slow scorer changes positions with a trainer. The first version caused more misses than it removed:
4% at 1.5x, in stalls of 200 to 600 ms on one scorer at a time. We blamed the deltas, checkpoints and
page faults first. Checkpoints moved to three trainers and the heap is touched at the start, with no
gain that we could separate. The cause was the change itself: the demoted server made 55 TLS handshakes
at once while gateways still scored on it. It now opens them over 3 s, a second after it has left, and
owns no shard until then. The system's OpenSSL also chose P-384; X25519 is now preferred.

A simulation over the traced delays gave a miss rate 1.4 times lower with the best half as leaders, and
2.7 times lower with only the best half as scorers. Choosing leaders was not built.

## Scoring: twins

That still left 4% of misses at 1x. A hedge cannot help, since it starts at about 40 ms and takes 23.
So each pass runs twice from the start. Share of misses, with seven scoring lineups:

| Variant | 1x | 1.5x |
|---|---|---|
| One pass | 0.89% | |
| Twins whose leaders also feed each other (commit eff1d68) | 0.22% | 2.0% |
| Independent twins | 0.30% | 2.3% |
| Feeding twins, a pass every 7.6 ms on each lineup instead of every 10 | 0.10% | 4.8% |

We expected feeding to lower the median too, since each stage would wait for the faster of two groups.
It did not: leaders then handle twice the frames. 

Twins with only five scoring lineups were worse than none: 4.6% at 1x and 14% at 1.5x. Each 100 rows in
a pass add 4 to 9 ms, mostly in the leaders' tunnels, and twins double the rows. Between that run and
the table, relayed frames also stopped waiting for the leader's own compute slice.

## Five minutes at 1x

With independent twins and six scoring lineups, a 5-minute run missed 1.3% and failed gate 1. Few
seconds had over 1% of misses until second 170, including those of both pauses, and most did after
second 210. Position changes became three times as frequent then, and one gateway lost 17% of its
time to steal. A later cluster's idle pass took 28 to 30 ms against 21 earlier, so the hosts' other load
moves the result by more than the remaining margin. We did not rule out causes of our own: all
writers start a full checkpoint together, and every scorer stages a step at the same moment, so a twin
does not hide either.

Twins were then replaced by repeating each pass's rows in the next pass. The number of passes is the
same, and the first copy waits half as long. On 125 machines, in two pairs of adjacent runs, p50 fell
from 38.9 to 34.8 ms and from 44.0 to 41.0 ms. Four, six or eight relay groups were no better than five.
This has not run on 400 machines.

## Faults on 400 machines

- **A returning controller took over.** Its links to the other controllers came back before the one to the
  coordinator. It then removed 220 servers that it could not reach yet. A controller that finds several
  commits which it has not heard of now waits a second.
- **The score limit stayed on.** It refused a fifth of a load that the cluster could carry, because each trial
  without it lowered the remembered capacity by 30%. Trials now only become rarer.

On 45 machines, a server that returned from a pause copied its deltas from a scorer, and 8% of scores
missed for 3 s. It now copies from a trainer. With two trainers in a group, pausing one raised the
acknowledgement p99 to 3.7 s, so three is now the least. Misses still rise to 4% to 29% for a second
after a pause. [commit-gap.md](commit-gap.md) examines the staging of the large step that follows.

## What stands between 1x and 4x

Latency, not CPU. At 2.25x the cluster answered every score and trained 88,000 rows a second with the
median server 44% busy, but p50 was 52 ms and p99 90 ms. At 4x a lineup would carry 20,000 rows a second
without redundancy, and a run at 12,500 already missed 14%.

Fewer hops would need the last layer's connections on the leaders, or partitions that follow the
layers. Both change the benchmark's crossing share, so neither was built.

## Narrow layouts

With 6 partitions and 6 replicas, a pass every 3.9 ms with direct routing overran the machines' CPU
quota: p50 was 65 ms at 0.5x. With a pass every 10 ms:

| Routing | p50 / p99 ms |
|---|---|
| Direct | 19 / 127 |
| Grid 3 x 2 | 24 / 44 and 24 / 53 |
| One relay | 23 / 37, but training fell behind |

So the grid now starts at 6 partitions. The first rule for removing a trainer judged utilization by the
fixed share of a step, and removed and added one every 15 s. It now remembers the rate at which they
were too few.

## Later

[star-routing.md](star-routing.md) replaced the twins, and the position changes on clusters of up to 64 partitions.

# Routing and roles on real machines

## The machines

One-core virtual machines behind a user-space tunnel, on shared hosts. Measured with a plain socket
program, in single runs:

| Test | Result |
|---|---|
| Round trip, 100 bytes | 0.9 to 2.3 ms at p50, depending on the machine; 2 to 9 ms at p99 |
| Round trip to 39 peers at once | 4.7 ms at p50, 9.9 ms at p99 |
| One machine sending | 229 MB/s (8 cores: 441 MB/s) |
| All 40 sending and receiving | 42 to 120 MB/s each, at only 60% guest CPU, with p99 near 45 ms |

The last row suggests that the host's network work counts against the machine's CPU quota, and that a
machine over its quota is stopped for the rest of a period. A message costs about 240 us of guest CPU
to send and receive. The slowest of 40 machines needs about 1.5 times the median's CPU for equal work,
and every pass waits for it at every hop.

## Routing

40 partitions, one replica, the stand-in, TLS on. Each figure is one run of 5 s, as client p50 / p99 in
ms. Each table row is one set of machines, and sets differ a lot, so compare only within a row.

| Scores a second | Relays, 5 groups | Grid 8 x 5 | One relay | Two relays |
|---|---|---|---|---|
| 2,500 | 44 / 74 | 48 / 90 | | |
| 5,000 | 41 / 113 | 56 / 156 | | |
| 200 | 32 / 205 | | 41 / 131 | |
| 2,500 | 36 / 213 | | 48 / 270 | 42 / 143 |
| 5,000 | 38 / 70 | 55 / 88 | | |

The grid has two hops where relays have three, but 2,300 packets a second on each server against 800,
and loses. A single relay has two hops too, but spends 8 ms on 39 peers in each. The high p99 in the
third and fourth rows came with a sampling script at real-time priority, and did not recur without it.
An idle pass takes 20 to 22 ms: about 6.5 ms for each exchange, and 7 ms to start and to end.

For training, direct sending with 2,500-row passes did 12,500 rows a second, and relays with 1,000-row
passes 19,000.

So passes over more than 16 partitions use relays, and leaders take turns.

## Destination lists

A neuron reaches about 15 of 40 partitions. With a bit mask on each activation, relays forward only
what a receiver needs.

| Measure | Broadcast | Lists, first version |
|---|---|---|
| Bytes into a server at 10,000 scores a second | 9 to 11 MB/s | 6 to 7 MB/s |
| Training rows a second, two sets of machines | 13,100 and 17,700 | 19,200 and 15,600 |
| Scoring p50 at 10,000 a second, three pairs | 38, 49, 43 ms | 42, 43, 48 ms |
| Scoring p99 in those runs | 57, 393, 442 ms | 172, 115, 295 ms |

The guess had been that bytes caused the growth of latency with rows. They did not, or not alone: the
first version parsed each payload once for each receiver, which cost 3% to 5% of a core on the relay's
critical path and cancelled the gain. It now decodes once.

## Wrong guesses

- Reno in place of BBR changed nothing visible. The tunnel is itself TCP.
- Keeping the CPU from idling made things worse, since it used up the quota.
- An admission target of 28 ms latched at a tenth of capacity, because the idle latency was 33 ms. The
  target now follows the cluster's own latency.

## Version read

The read used to precede the pass. It now runs beside it, and the pass is repeated if the read finds
newer parameters. The simulation caught a first, incomplete version returning the older of two versions
that share a state.

## Dedicated trainers

A training pass keeps a relay busy for tens of milliseconds, and one model replica saturates near
15,000 to 19,000 rows a second. With scoring and training on the same 40 servers, scoring p99 was 78 ms
at a tenth of the base load, with the first kernel. So with five or more replicas, some members of each
group only train and the rest only score.

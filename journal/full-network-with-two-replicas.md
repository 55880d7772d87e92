# The full network with two replicas

## The questions

The full network has run once, with one replica and e6a0ecc. It refused 74% of the scores at 1x. Its 1.5 TB for each replica fit no single machine.

1. Does it hold 1x for five minutes with both pauses, now that a request is no longer split among seven threads and every request can be hedged?
2. Do its scores and steps take longer than the stand-in's, and where?

The smallest cluster with some memory to spare has 128 servers of 8 cores and 32 GB, as 64 partitions of two replicas.

## The run

d2b9746e ran **once**, with 36 + 20 + 8 partitions, 16 gateways and 5 controllers of three cores, and 16 one-core load machines. It served 73 s after its start, and a server held 24 to 25.4 GB.

| 1x | Score p50 / p99, ms | Late; refused | Worst window | Acknowledgement p99 | Longest version gap | Failed gates |
|---|---|---|---|---|---|---|
| The first 15 s | 27 / 76 | 6.0%; 0.2% | 7.6% | 2.2 s | 0.41 s | 1, 2 |
| 300 s, with both pauses | 25 / 65 | 3.3%; 0 | 24% | 0.67 s | 0.52 s | 1 |

**It does not hold gate 1.** Only 4 of the 30 consecutive windows were within 1%, and their median was 2.3%. Otherwise it held the load, and discarded no attempt.
`verify` passed on 8.1 million scores and 13 million training rows, and so did gate 5, with a log loss of 0.0969 against 0.0973.
Scores took about as long as the stand-in's on 400 servers, and steps less than half as long, with half the rows. The hosts differed.

## Where the time goes

Times are means, in ms, and [the limits](where-the-time-goes.md#how-the-limits-were-counted) are counted as for the stand-in. Three numbers say when **half / 90% / the last** had finished.

| A step of 6,300 rows | Time | Long tail |
|---|---|---|
| **Time taken; limit** | **151; 27** | |
| Rows read, for 61 passes | 5 / 9 / 17 | 7 |
| Forward, stage 0 | 19 / 27 / 37 | 10 |
| Forward, stage 1 | 31 / 41 / 53 | 12 |
| Forward, stage 2 | 39 / 51 / 64 | 14 |
| Backward, all stages | 60 / 74 / 95 | 21 |
| Passes reported | 64 / 80 / 102 | **22** |
| Gradients at their owners | 105 / 107 / 114 | 7 |
| Deltas at the members | 106 / 109 / 119 | 10 |
| Groups prepared | 115 / 121 / 138 | **17** |
| Committed | 151 | |
| **Why the last were last**: waits for one node | 55 | |
| Over 10% of steal time; a slower CPU | **22**; 3 | |
| More work | 14 | |
| A controller; none of these | 5; 10 | |

| % of the cores, over the whole run | Computing | Sending: the kernel and the tunnel | Disk | Steal time | Waiting for a message |
|---|---|---|---|---|---|
| Servers | 5 | 7 | 0 | 4 | **85** |
| Gateways | 9 | 33 | 0 | 6 | 51 |
| Controllers | 8 | 36 | 7 | 8 | 42 |

| A score | Typical | Slowest |
|---|---|---|
| **At the client: time taken; limit** | **25; 8** (p50) | **65; 8** (p99) |
| The traced band, and its share | Under 30: 85% | From 50: 1.5% |
| Inside the gateway; of that, its queues | 20.1; 3.3 | 62.9; 9.1 |
| Forwarded to a peer | 28% | 27% |
| Otherwise, the replies of stage 0 | 3.3 / 4.1 / 5.9 | 6.4 / 8.7 / 14.1 |
| Stage 1 | 2.8 / 3.8 / 5.2 | 5.9 / 8.3 / 12.2 |
| Stage 2, whose eighth reply is also its 90% | 2.6 / 3.9 | 5.0 / **24.3** |
| The three last replies: in transit, with the wait before a hedge | **12.8** | **45.1** |
| In the server's queue; computing | 0.6; 0.8 | 3.3; 1.1 |

Servers are no longer the limit: they have 9% of a typical score's last replies. The rest is transit between hosts, as on 400 machines.

## Three surprises

- **The last seven seconds had 13% to 48% late scores.** We looked for periodic work, and found no timer that fits. In the last 10 s, the two machines with the largest rise in steal time were *both* replicas
  of partition 62, in the last stage. One had lost about two cores for at least 30 s, and the other rose from 0.6 to 2.6. So no hedge could help. A third replica would have; we did not test that.
- **The first load removed 40 of the servers** within 1.3 s, 22 of them for a silence of over a second. Scores went on, and all were back 2.5 s after the first removal. It did not recur.
  All their links had been open for 100 s, so dials are unlikely. The first use of memory or of program text is a guess: the capture began too late, and a real-size server on one machine did not stall. **The cause is open.**
- **The status said 437 scores a second.** Each server's count was already divided by its stage's partitions, and the coordinator divided the sum again. e6a0ecc had the same error. It is fixed.

The 400 machines' log also had 29 servers removed for broken links within two seconds, in the order of their ids, while one group was slow. A server without a responsive standby is never the end that is removed,
so each router that reported it went instead. We infer that from the log, and a unit test shows the rule. Now a server with three or more broken links keeps its reporters in the view while it has a standby that is only late.

## The earlier run

e6a0ecc ran 2 billion neurons and 155 billion connections once, on 72 servers of 8 cores and 32 GB. Of the 39 + 22 + 9 partitions, only two had a second replica, so
almost no request could be hedged. A server held 23.7 GB, the first start took about 90 s, and `verify` passed, in 111 GB of memory.

| Load | Seconds | Admitted scores' p50 / p99, ms | Scores refused | Acknowledgement p99 |
|---|---|---|---|---|
| 400 scores a second alone | 10 | 30 / 68 | 0 | |
| 400 scores and 40,000 rows a second | 135 | 61 / 193 | 0 | 0.9 s |
| 1x | 60 | 60 / 184 | 74% | 0.7 s |

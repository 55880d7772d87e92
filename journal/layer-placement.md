# Placement by layer

**Problem.** Every partition held a slice of every layer, and a server's partition followed from its id. A pass over the
stand-in's 40 partitions made 120 requests, and 400 machines barely held the load while their servers were three quarters
idle. Activations go through a router anyway, so keeping a community's layers together saved no message.

**Choice.** The placement is a table, and the planner cuts by layer first ([docs](../docs/architecture.md#placement)). The earlier layout
is one more table, so stored clusters and other tools' assignments need no code of their own.

## The cut

A bisection finds the smallest limit on a partition's connections at which the stages fit: a large stage is sliced, and
consecutive small ones share a partition. That costs one request for each partition.

| Option | Outcome |
|---|---|
| Dynamic programming over stages and partitions | Not built: stages squared times partitions is too slow for deep networks, and `inspect` plans up to 4,096 sizes. |
| Balance memory or parameters | By arithmetic it gives the stand-in 23 + 12 + 5, with more connections in the largest partition than 22 + 13 + 5. Both are limits instead. |
| Return to the uniform table when a cut is uneven | Not built: 120 equal layers on 119 partitions are uneven by a factor of 2, and would get 14,280 requests. Only memory causes that fallback. |
| Give every stage partitions of its own | A tiny last layer would take one of two partitions. Stages under an eighth of the mean partition now join a neighbor. |
| That rule alone | It glued 120 equal layers together in fours, so 4 partitions got up to 32 instead of 30. The eighth now also refers to the largest stage. |

Rounding each stage up has a price: 2 billion neurons need 23 + 13 + 5 = 41 partitions instead of 40.
Layer sizes come from up to 262,144 sampled sources; `inspect` takes 0.9 s for the stand-in.

## Replicas

A partition of the stand-in's three stages has about 160, 380 and 1,080 visits a row, but all get the same messages. Adding
1,500 visits for those gives 9, 10 or 11, and 14 replicas on 400 servers. The constant was chosen to give these counts,
and is not a measurement. `inspect` still uses the CPU costs that were fitted to the uniform table.

The first way to spread unequal groups dealt the servers, sorted by zone, to the groups at even intervals. A test over 140
to 440 hosts found groups with 3, 3 and 1 members in three equal zones, and with staggered phases still 3, 2 and 1. Each
zone, and then each host, is now divided by largest remainders, which passes at every size.

## Loading

CPU seconds of `model_load` for one partition of the stand-in, on one core of a busy machine. A slice skips the sources
that cannot reach its layers.

| Of 40 partitions | Three runs, side by side | Peak memory |
|---|---|---|
| Uniform | 2.1, 2.8, 4.0 | 521 MiB |
| First stage | 1.4, 1.6, 2.4 | 430 MiB |
| Second stage | 1.2, 1.5, 2.7 | 401 MiB |
| Third stage | 0.8, 0.9, 1.7 | 371 MiB |

Read buffers were sized by the partition count. Sizing them by the layer's slice count saved 70 to 110 MiB.

At 3 + 2 + 1, a first-stage partition at first took 13.0 s against the uniform 6.7 s. Destination masks are computed if a
sample of neurons reaches under 60% of the partitions, which is always so when only 3 of 6 read the layer. Measured against
the partitions that the sample reaches, the masks are skipped again: 8.9 s against 8.6 s, for 11% more connections (single runs).

## The partitioner

A layer's communities show only in its connections to other layers. So the partitioner cuts the whole network once for
each distinct slice count, over one set of adjacency files, and keeps the layers with that count. Restricting each neuron's
moves instead would have needed a new objective, since the neighbors of most neurons are on other partitions by design.

The stand-in's shape with 200,000 neurons in 20 communities, single runs on 3 threads:

| Partitions | Remote pairs | Imbalance | CPU |
|---|---|---|---|
| 40, uniform | 2,946,000 | 4.0% | 5.8 s |
| 40, by layer | 2,378,000 | 5.0% | 8.7 s |
| 6, uniform | 833,000 | 4.0% | 3.1 s |
| 6, by layer | 598,000 | 15.5% | 3.3 s |

## A layer cut that costs replicas

The planner took a layer cut only if every group kept its replicas. The full network needs 68 equal partitions of 32 GB, or 39 + 22 + 9
by layer. So from 136 to 139 servers, and again from 204 to 209, it chose a slice of every layer, and a pass took 204 requests in place of 70.
One more machine made the cluster much slower.

| Rule | Outcome |
|---|---|
| Any layer cut that fits the servers | Four servers that hold 2 x 2 could become 3 partitions, two of them without a spare, to save three requests |
| Up to half of the groups may lose one replica | Built first. 136 servers gave 70 partitions, four of them without a spare, which is a high price for 3% of memory |
| Before that, the cut may lower the memory slack from 30% to 25% (chosen) | 136 servers give 68 partitions by layer, with two replicas each |

Slack does not help where the limit of 4.1 billion parameters binds. There the planner at first still traded a last spare: 80 servers of 64 GB
gave 41 partitions, two of them with one replica, and a warning. That was a wrong default, because one paused server then stops the service.
Now only a third replica is traded, so 120 servers give 41 groups of two or three. 80 servers give 40 x 2 with a slice of every layer, and
`init` warns of the 120 requests; 82 servers give the layer cut.

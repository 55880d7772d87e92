# The capacity estimate

**Problem.** `neurocut inspect` must say how many servers a load needs before the user has any.

Timing the engine on the user's machine would need the whole network in its memory. The reference generates only the
connections that the sample visits, so it gives exact visit counts for a network of any size, but its speed says
nothing about the engine's. The estimate therefore multiplies measured activity by constants in `src/inspect/capacity.cc`,
and searches for the fewest servers that `init`'s own layout function accepts.

The first model had one cost for each visit, and a guess for each row. It gave one partition the cost of forty.

**Measurements.** The stand-in's shape with 2 million neurons: about 13,500 visits and 240 active neurons a row. Single runs
on 3 cores of a saturated machine, so the costs are on the high side. Microseconds of CPU a row:

| Source | Partitions x replicas | Scored | Trained | The model |
|---|---|---|---|---|
| `engine_benchmark`, two rounds | 1 | 75, 108 | 134, 196 | 114 and 233 |
| | 8 | 101, 103 | 148, 165 | 156 and 275 |
| | 40 | 409, 273 | 448, 337 | 348 and 467 |
| `server_cost.py`, the slope between two rates | 1 x 1 | 120 | 164 | 114 and 233 |
| | 4 x 1 | 150 | 279 | 132 and 251 |
| | 1 x 3, at a load average of up to 320 | 293 | 336 | 114 and 281 |

Two constants come from [real machines](routing.md). There, 800 packets a second at 240 µs each are 0.2 cores a server;
on loopback the intercept was 0.12. A utilization of 40% lets 40 one-core servers train 17,000 rows a second, where they
saturated at 15,000 to 19,000 with the first, slower kernel.

**Check** on layouts and a network that the fit did not use, in busy cores:

| Network, layout | Scored and trained rows a second | Measured | Estimated |
|---|---|---|---|
| The same, 2 x 2 | 1,250 and 2,000 | 0.98 | 1.5 |
| | 2,500 and 4,000 | 1.61 | 2.2 |
| The wide variant with 1 million neurons, 3 x 1 | 200 and 300 | 0.99 | 1.4 |
| | 500 and 300 | 1.72 | 1.7 |

Servers with several threads, and networks with many layers, have not been checked.

## Gateways

`init` chose one gateway for each 50 lines whatever the load, which gives the full network two. `plan/gateway_count.cc` now adds up two
limits. No run was made for it; its constants come from earlier ones.

| Cost | Value | Source |
|---|---|---|
| A score and a trained row, on all threads | 11 and 4 us | A gateway core served 88,000 scores or 235,000 rows a second at four partitions |
| A score on the routing thread, for each request of its pass | 1.6 us | At 40 partitions, 10.5 us of coding and 8.2 kB at [7 ns](cost-model.md) |
| The same on loopback | 0.5 us | That coding, and a guess of 1 ns a byte |
| A score's batching; forwarding a trained row | 4 us; 3 us, or 1 on loopback | Guesses, the second from 400 bytes |

At a utilization of 40%, a gateway of 40 partitions then takes 5,900 scores a second. On 400 machines, 16 gateways had 12% late scores at 6,250
each, and 4% to 7% at half of that, mostly from slow hosts. `init` adds a spare, and so chooses 20 for four times the base load.

## Costs as of dd71d737

`inspect` uses these costs, which were measured on AMD EPYC virtual machines.

| For each | Scored row | Trained row |
|---|---|---|
| Visited connection | 8 ns | 15 ns |
| Active neuron and partition | 25 ns | 25 ns |
| Active neuron and replica | | 100 ns |

Messages add 0.2 cores on each server. The estimate leaves out controllers, gateways and latency, which binds first on a
slow network or with many layers, and it assumes that a server's threads share its work evenly. Confirm it with
[`neurocut bench`](../docs/benchmark.md). `bench/partition/server_cost.py` compares it with a running cluster.

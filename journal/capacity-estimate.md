# The capacity estimate

**Problem.** `neurocut inspect` must say how many servers a load needs before the user has any.

Timing the engine on the user's machine would need the whole network in its memory. The reference generates only the
connections that the sample visits, so it gives exact visit counts for a network of any size, but its speed says
nothing about the engine's. The estimate therefore multiplies measured visits by constants in `src/inspect/capacity.h`,
and searches for the fewest servers that `init`'s own layout function accepts.

| Constant | Value | Source |
|---|---|---|
| Scoring, for each visit | 40 ns | The engine's benchmark at 40 partitions: 31 to 52 ns |
| Training, for each visit | 45 ns | The same: 41 to 45 ns |
| For each row | 30 µs | Not measured |
| Utilization | 50% | Not measured |

The model is linear. It leaves out that a visit costs more with more partitions, that every replica applies each delta,
and the network between machines.

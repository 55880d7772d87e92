# Generating a partition without generating the network

**Problem.** Every server generates its partition at every start, on one core. Connections are stored at their
target and drawn at their source, so a plain generator would draw all 1.5 billion stand-in connections on each
server to keep a fortieth of them. The reference also needs any one source's row on demand, sorted by target.

## Choice

- One function produces a row for a window of targets. The reference passes whole layers and a server passes its
  partition, so the two cannot disagree.
- Local and uniform targets are stratified: k draws take one target from each of k equal strata. Every target is
  still equally likely, the draws come out sorted, and a server evaluates only the strata that overlap its window.
  The side effect is that one source's targets are spread more evenly than independent draws would be. That gives
  fewer duplicates, and lets a source reach slightly more partitions, which makes exchanges no cheaper.
- Hub draws cannot be skipped, since consecutive ranks are scattered on purpose. Each costs a hash and a division.
- A weight is a hash of (source, target), computed only for the connections that are kept. It is a sum of four
  uniform variables, which needs no logarithm, and so ends at 3.46 standard deviations.
- Fan-outs come from a table of 65,536 quantiles. The largest in the stand-in is therefore 3,303, below the limit of
  5,000. A mean of 80 draws leaves 1.547 billion distinct connections.
- A partition is an equal range of each layer, not a whole number of communities. With 960 partitions and 2,000
  communities, whole communities would make some partitions 44% larger than the mean.
- Thresholds are calibrated by evaluating about 400,000 connections of random rows. A closed form was not attempted:
  hubs get several inputs from one row, and later layers depend on the clamped activations of earlier ones.

## Measurements

On one core of a shared machine, where one 64-bit hash took 1.3 ns.

| Operation on the stand-in | Aim | Measured |
|---|---|---|
| Open the model | | 57 to 77 ms |
| One of 400 partitions | | 3.2 s; 2.5 s in a second run |
| One of 40 partitions | 3 s | 2.8 s; 3.6 s |
| One of 8 partitions | 5 s | 7.2 s; 5.8 s |
| Whole rows, for each connection | A few ns | 18 ns |

The time for one of 400 partitions is little lower than for one of 40: it is the pass over 20 million sources and their
hub draws. It grows with the whole network, so at 2 billion neurons it would be about 5 core-minutes for each server.

Tried on `examples/small.toml`, with the same output:

| Change | Before | After | Kept |
|---|---|---|---|
| Resize the row once instead of appending each connection | 17.5 ns | 16.9 ns, within noise | Yes |
| Sort remote targets by counting smaller elements, to avoid unpredictable branches | 18.8 ns | 21.7 ns | No |

The profile is flat: 39% for hub draws, sorting and merging, 18% for stratified draws and 15% for weights. Vectorized
hashing is the next thing to try.

## Uneven visits

With the default weights, the busiest of 40 partitions got 1.43 times the mean visits, and the busiest of 400 got 5.1
times. The first guess was hub placement. It was wrong. These are the visits of one row to one of 40 partitions, over
300,000 rows with frozen connections:

| Source layer | Same partition: mean | Standard deviation | Other partitions: mean | Standard deviation |
|---|---|---|---|---|
| Input | 66 | 20 | 27 | 1.6 |
| First hidden | 91 | 27 | 38 | 1.7 |
| Second hidden | 83 | 25 | 40 | 1.6 |

Visits to hubs come from other partitions, and are even. The spread comes from the local connections of a few frequently
active sources with a large fan-out. The largest three cause 100 to 116 visits a row each, 70% of them in one community,
while the mean partition gets 345 visits at 40 partitions and 34 at 400. One such source alone triples a partition's
load at 400.

The generator cannot know these sources: they are the inputs that frequent values hash to and the hidden neurons that
those activate, and they change with drift and training. So nothing was changed. Assigning communities to partitions by
*measured* load could help at 40 partitions; at 400, single communities would have to be split. Neither was tried.

## Vectorized blocks

At 200 million neurons the pass over all sources took over half a minute on each server. CPU seconds of `model_load` on
one core of a busy machine, in alternating runs, with the engine's copying and page faults. The digests are equal.

| Variant | One of 40 stand-in partitions | One of 48 partitions of `examples/large.toml` |
|---|---|---|
| Start | 5.6, 5.6, 3.4 | 34.9, 40.8 |
| Eight draws of one source at a time (dropped) | 7.0 and 7.1, against 5.2 and 8.3 | |
| Flat loops over all draws of 128 sources | 3.2, 3.0, 2.2 | 21.2, 22.6 |

The first attempt gained nothing, because each source still ended in an unpredictable branch behind a long chain of
multiplications and a division. Whole rows are no faster than before: 20.4 and 13.5 ns a connection, against 13.7 and 13.2.

The pass still grows with the whole network. Drawing hub connections at their target would remove it, but then no source's
row could be generated by itself, which the reference needs. At 40 partitions a large share of all sources has a
connection into each partition anyway.

## Measured shape and loading time

All figures are from one shared 32-core AMD EPYC virtual machine under other load.

### The stand-in's shape

`build/bin/model_shape examples/stand-in.toml 8 40 400` counts every connection. Visits are those of 2,000
generated rows at the initial version. Here every partition has a slice of every layer.

The stand-in has 20,000,000 neurons and 1,546,503,633 connections, and its largest fan-out is 3,303. A row visits
13,562 connections on average, and 115,839 in `examples/wide.toml`.

| Partitions | Crossing, stored | Crossing, visited | Largest partition / mean, stored | Largest / mean, visited |
|---|---|---|---|---|
| 8 | 26.3% | 26.9% | 1.00 | 1.13 |
| 40 | 29.4% | 30.0% | 1.02 | 1.51 |
| 400 | 30.0% | 30.7% | 1.14 | 7.10 |

Visits are less even than stored connections because a frequently active neuron sends 70% of its visits to its own
partition. Which neurons those are depends on the traffic.

### Loading a partition

`build/bin/model_load MODEL PARTITION_COUNT --uniform` on one core. `examples/large.toml` is the stand-in with ten times the neurons
and communities. A server tests the hub draws of every source, so the time depends more on the network than on the partition.

| Model | Partitions | Loading | First digest |
|---|---|---|---|
| `examples/stand-in.toml`, 3 runs | 40 | 2.2 to 3.2 s | 0.3 to 0.6 s |
| `examples/large.toml`, 2 runs | 48 | 21 to 23 s | 4.6 to 5.5 s |

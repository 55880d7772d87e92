# Engine layout and the first kernel

## Problem

A stand-in row visits over 12,000 of 1.5 billion connections, at addresses that depend on the row.
At 40 partitions most sources have only 1 to 3 connections in a partition, so finding them costs as
much as summing them. Memory must stay near 9 bytes a connection, and a pass must read one version
while later ones are applied.

## Choices

These were reasoned, and their alternatives were not built.

- **Key and value in one cell.** A short row is then one cache line. Separate arrays would make it two.
- **Rank bitmaps** for id lookups. A hash table would cost at least 8 bytes a source where the
  offsets cost 4, and an offset for every neuron would grow with the whole network.
- **Update in place, and keep old values.** The newest version, which training always reads, pays
  nothing. Copy-on-write pages would copy a page for nearly every scattered change.
- **Broadcast activations.** Destination lists would need each owner to know the partitions that
  each of its neurons reaches.
- **One range of rows for each thread**, with flat arrays, so that no row allocates and prefetching
  can span rows.
- **A gradient table in insertion order.** Abseil's iteration order varies between processes, which
  would make simulated runs unrepeatable.

## First measurement

`engine_benchmark examples/stand-in.toml --partitions N`: one core, all partitions in turn, after
10 steps of 4,000 rows. Scoring passes have 250 rows and training passes 500. The machine (AMD EPYC,
virtual, 32 cores) was shared with builds, at load averages up to 20. About 14,700 visits a row.
Figures are nanoseconds a visit, for each of three rounds.

| Partitions | Score | Score, 1 version behind | Training step | Bytes a connection | Payload bytes a score |
|---|---|---|---|---|---|
| 1 | 15.5, 18.0, 18.1 | 23.2, 20.4, 27.3 | 24.2, 27.4, 24.8 | 8.76 | 850 |
| 8 | 25.3, 23.4, 24.8 | 33.6, 37.3, 34.1 | 30.7, 30.0, 31.6 | 9.09 | 970 |
| 40 | 37.1, 32.5, 31.3 | 52.1, 45.5, 38.1 | 45.4, 42.9, 41.0 | 9.76 | 1,520 |

A step changed about 120 parameters a row. Loading every partition on 7 or 8 threads took 16 s, 22 s and
45 s. The guess was 5 ns a visit (a prototype's figure was 6 to 8 for rows of 75), so slices took 0.7
to 0.9 ms at one partition. The work estimates were raised to match the measurement.

A profile at one partition on 4 million neurons put 51% of the time in the summing loop and 23% in
the rest of the forward kernel. Within the loop, about 25% of the samples followed the load of a
table slot, 17% the load of a cell, and 9% the binary search for the end of a layer's connections.

## Tried without a clear gain

Scoring on 4 million neurons, three alternating runs each, sorted. The noise exceeded the
differences, so the first form stayed. Repeat this on a quiet machine.

| Variant | 1 partition | 8 partitions |
|---|---|---|
| Binary search for the layer's end; 2 slots a term | 12.8, 14.3, 16.7 | 22.6, 24.2, 25.7 |
| Linear search | 16.6, 18.0, 18.2 | 22.8, 22.9, 24.8 |
| Linear search; 4 slots a term | 16.2, 19.4, 20.2 | 17.5, 20.7, 22.7 |

## Later work

See [kernel-forward.md](kernel-forward.md) and [kernel-versions.md](kernel-versions.md).

## The layout as of dd71d737

A partition can hold 2^32 - 1 cells, of which the planner fills at most 4.1 billion with parameters, and 2^28 hidden neurons, of which it fills at most 98%.
Loading a larger one fails and asks for more partitions.

| Structure | Contents | Size |
|---|---|---|
| Connection cells | The target's rank among the partition's hidden neurons and the weight, by source and then by target | 8 bytes a connection |
| Neuron cells | The bias, output weight and square sum, with the neuron's id in the first two keys | 24 bytes a local neuron |
| Write counts | The number of writes to each line of cells, which its checksum covers | 2 bytes a line |
| Source index | Each neuron's number of connection cells. Half a line has 24 of them, its first cell and its checksum. | 1.33 bytes an id up to the last source, and 5.3 more in a block with a source of over 254 cells |
| Layer index | The same for each source's connections into each hidden layer | The same for each layer |
| Hidden ids | The id of each hidden neuron, for digests | 4 bytes a local hidden neuron |
| Input bitmap | Input id to local index | 2.3 bits for each id between the partition's first and last input |
| Line copies | For each of the last four steps, the cache lines that it changed, as they were before | 68 bytes a changed line, and 2 bits a line of the partition. A server reserves a byte a cell for them, at most 40 MiB, so that preparation does not fault in pages. |
| Dirty bitmaps | The cells that checkpoints and state transfers must hold | 3 bits a cell |

If fewer than one id in six has a connection into the partition, the source index has entries only for those, and a bitmap of 2.3 bits
an id maps ids to them, unless entries for all ids take at most 512 KiB plus half a byte a connection. Only a partition
with several hidden layers has a layer index, and only within the same limit. Otherwise passes search the cells.

Any assignment of neurons to partitions works. Arrays of 1 MiB or more use transparent huge pages
and grow without copying, so set `/sys/kernel/mm/transparent_hugepage/enabled` to `madvise` or
`always`. Smaller arrays come from the heap. Each thread keeps up to 8 MiB of the temporary arrays that it has
freed, for later passes.

### Versions

A step is written into the cells in place, by ascending index. Its encoded deltas, its old values and
a bucket directory over those, about 13 bytes a change, are kept until `DropVersionsBefore`. The last
four steps also keep a copy of each cache line that they changed, which passes read in place of the
cells. Other reads of an older version look up the old values in each later step.

`PrepareDeltas` and `ComputePreparationSlice` merge the shards' deltas and then write them before the commit,
in slices whose chunks the threads share. Several threads save all old values before they store any new one.
Meanwhile the newest version is read as an older one. `PromotePreparedVersion` then takes
constant time. `DiscardPreparedVersion` writes the old values back in one call, as does a malformed
delta. `ApplyDeltas` prepares and promotes at once.

### The forward kernel

- **Groups and tiles.** Rows go in groups of about 4,000 sources, whose ranges of cells are looked up together.
  A group is summed in tiles: whole rows with 2,000 visits or more, as one flat list of cache lines. The loop
  that reads a line also verifies its checksum, and prefetches a later one.
- **Filter.** Few targets become active, so each sum is first bounded from above: the positive terms,
  rounded up, are added into 16-bit buckets by a hash of row and target. A visit is kept only if its
  bucket exceeds the threshold less the layer's highest bias. A Bloom filter in registers rejects
  most others without reading their bucket. Highway picks the instruction set at run time. A layer
  whose threshold does not exceed that bias is not filtered.
- **Sums** of those visits are exact, in a per-thread hash table. A neuron's bias is read only if its
  sum can activate it. Neurons that their bias alone activates come from a list for each layer.
- **Dense tiles**, with at most two pairs of row and target for each cell read, are summed in an array
  with no filter.
- **Older versions.** A pass reads line copies in place of the changed lines, which costs about 10%
  more for each step. Beyond four steps it also searches each further step for each line, which
  multiplies its cost.
- **Training** keeps only the connections whose target is in the linear range. The backward pass
  reads no cells.

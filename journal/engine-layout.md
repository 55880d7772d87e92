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

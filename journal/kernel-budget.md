# What a score still costs, and its distance to the roofline

## Problem

With [the checksums inside the lines](inline-checksums.md), a score one version behind at 22 + 13 + 5 partitions took 0.76 of the time of e6a0ecc. The aim was 0.67, and the goal 0.4.
The scrub had become slower, and preparing steps was a sixth of the servers' CPU time in a small cluster.

## Method

A 32-core Xeon (Emerald Rapids) virtual machine at a load of 30 to 55, with no hardware counters. The programs took turns on one core every 15 ms, and a figure is the median ratio of their thread
CPU times over 3 to 7 rounds. Ratios repeat within about 2%, so **a gain below that is not established**. Turns of 100 ms were too long: the ratios then varied by 10%. The networks are the stand-in
with 2 to 8 million neurons. The full one was not timed.

## Roofline

Nanoseconds for each random line of 300 MB, in a stand-alone loop:

| Loop | No other work | With 7 ns of work | With 28 ns |
|---|---|---|---|
| Cached lines, CRC | 3.5 | 7.7 | 28 |
| No prefetch, CRC | 18 | 27 | 50 |
| 600 prefetches, and then their CRCs | 10 | 13 | 33 |
| A prefetch 32 lines ahead in the same loop | 10 | 11.5 | 28 |

So on this machine a miss costs 7 to 10 ns of the miss buffers' time, and hides behind other work. On the [earlier machine](pass-cpu.md) page walks prevented that. `VisitWithPrefetch` therefore
issues runs of 16 prefetches, as a compromise. It was not measured on that machine, nor was the scan, which prefetches four lines at a time.

A row at 40 partitions reads 3,770 lines of cells, and has about 4,300 distinct lines with the indices and the bitmap of copies ([counted earlier](pass-cpu.md)). That is 30 to 43 us of misses,
beside 13 us for the cells' CRCs on their one port. The servers take 91 us, 2.1 to 3 times that limit. A profile of the benchmark, whose training steps are the remainder:

| Work | Share | Of that, waiting for memory |
|---|---|---|
| The scan: fetching, verifying, hashing and rounding | 17% | About 30%; the CRC is another third |
| Range lookups | 12% | About half |
| Finding line copies | 4% | Over half |
| Adding bounds, selecting visits, clearing the buckets | 10% | |
| Exact sums, activation, and verifying the neurons' lines | 9% | |
| Listing lines and opening tiles | 4% | |
| Decoding and transposing requests | 9% | |
| Sorting and coding replies and requests | 10% | |

Misses so account for about 14% of the samples, although they need a third of the time: most are already hidden. The rest is instructions, in over 30 loops of which only two have more than 5%.
The goal of 0.4 would leave about 55 us for the servers, which no tuning of those loops gives. It needs fewer pairs of a source and a partition, and so another placement.

## Changes

Time with a change over time without it.

| Change | Gain by itself |
|---|---|
| Vector arithmetic for the keys of range lookups, and for the parities of the copies' bitmap (together) | 0.97 for a score, 0.92 on the servers alone |
| Range blocks of 32 bytes in place of 64, with the bitmap's prefetch loop restored (together) | 0.96, for 0.06 bytes more a connection |
| One 8-byte store for each transposed source, and no positions for scores | 0.98 |
| Destinations prefetched before the sort of a reply | 0.99 |
| No branch at the activation cap; traced visits listed before their cells are read (together) | 0.99 to 1.00 |
| One checksum update for each line that a step changes, in place of one for each cell | 0.92 for a preparation, which had taken as long as in e6a0ecc |
| The scrub reads target ids from a compact array, and verifies lines in the same loop | 0.17 to 0.24 s for a scan of 38 million connections, where e6a0ecc takes 0.36 to 0.39 |

These changes reached 0.69 (0.68 to 0.75) with 2 million neurons, and 0.68 for the servers alone. The last run, with 8 million, also had commit 17cfbc8b, which filters the first stage's inputs on the router.
It gave 0.69 (0.64 to 0.71), so **the aim is narrowly missed**. The servers alone took 0.65, and the router 1.29, presumably for that filter.

Other shapes against e6a0ecc, three rounds each:

| Network | Partitions | Score one version behind | Training step |
|---|---|---|---|
| The stand-in, a slice of every layer | 4 | 0.52 to 0.55 | 0.69 to 0.70 |
| The stand-in, AVX2 | 3 + 2 + 1 | 0.73 to 0.77 | 0.87 to 1.02 |
| `small.toml` | 2 | 0.71 to 0.73 | 0.85 to 0.92 |
| `wide.toml` with 1 million neurons | 4 | 0.52 to 0.54 | 0.76 to 0.88 |
| 32 dense neurons | 4 | 0.46 to 0.50 | 0.67 to 0.75 |
| 120 generated layers of 1,024 | 8 | 0.68 to 0.82 | 0.91 to 1.08 |
| The same | 1 | 0.66 to 0.73 | 0.92 to 1.19 |

The four slices probably gain most because the smaller layer index now fits its limit, so that passes no longer search for a layer's boundary. Training the deep network writes and reads traces of dense tiles, which did not change.

## Failures

| Attempt | Result |
|---|---|
| Prefetches into the second-level cache, twice as far ahead | No gain |
| The next tile opened first, and its lines prefetched while bounds are added | No gain. That loop is too short to hide them |
| A prefetch and a CRC for each pair of lines, with no test for the end | 1% to 2% slower |
| No prefetch loop before the bitmap's words are copied | That function took a quarter longer |
| The engine and the payloads compiled for x86-64-v3 | 0.98 for a forward pass, 0.94 for a backward pass. It would exclude older CPUs |
| The scrub looking up each target's id in two cells of its neuron | Its largest function went from 4.6% to 7.2% of a small cluster's samples |

Not built: one range lookup for each distinct source. By instruction count it gains 5% to 8% at 100 rows and half of that at 20, and an [earlier trial](pass-cpu.md) gained nothing.
The backward pass, the gradient tables and the update are as fast as in e6a0ecc. No caller of `malloc` or `memmove` had more than 0.3% of a small cluster's samples.

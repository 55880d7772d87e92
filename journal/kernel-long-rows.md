# The filter on long rows

## Problem

The tiles of [kernel-tiles.md](kernel-tiles.md) were tuned at 40 partitions. At one partition they cost 40% more
than the kernel before them, and the wide variant 20% more. The aim on one core is 3 times MKL's level 1
([peers.md](peers.md)). The machine and its noise are those of [kernel-forward.md](kernel-forward.md).

At one partition a layer of a row has 3,000 to 7,000 visits, and the profile showed three costs that short rows lack:

- Above 2,047 positive terms the filter switched to 32-bit bounds and to a gather for each visit. Those two
  functions took as many samples as prefetching all cells.
- Below that, up to a few hundred hashes went into a Bloom filter of twice 256 bits. Every false positive reached
  the exact sums, which were the third largest function.
- The scan wrote 12 bytes a visit, and the later loops 8 more for each positive term. With the bounds that is
  about 150 KB, beside a first-level cache of 48.

## Change

One scan now hashes and rounds the terms too, two lines to a vector with AVX-512, and keeps only a 4-byte bucket
for each cell. Visits are selected by bucket and no longer by hash. So a bound needs only one byte: it may wrap
once it has crossed the limit. And the table of bounds is an exact second test behind the Bloom filter. These
parts depend on each other and were timed together. Short and long rows run the same code.

Both binaries ran at the same time on one core, on 2 million neurons, in microseconds of CPU a row:

| Partitions | Pass | AVX-512 before | After | AVX2 before | After |
|---|---|---|---|---|---|
| 1 | Newest; median of 40 rounds, without the second prefetch below | 55.9 | 40.4 | 61.3 | 49.8 |
| 4 | The same | 72.7 | 66.2 | | |
| 40 | The same | | | 188 | 192 |
| 1 | 1 behind | 74, 133, 126 | 56, 50, 97 | 108, 69, 117 | 80, 52, 95 |
| 4 | 1 behind | 89, 112, 132 | 84, 112, 111 | | |
| 8 | Newest | 101, 105, 102 | 92, 97, 100 | 115, 97, 131 | 114, 94, 127 |
| 8, wide | Newest | 1,123, 1,090, 1,171 | 931, 856, 1,169 | | |
| 8, wide | 1 behind | 1,170, 1,317, 1,071 | 983, 1,046, 1,445 | | |
| 40 | One server, 1 behind | 4.8, 7.3, 3.6 | 4.6, 3.7, 7.7 | 3.7, 5.2, 4.6 | 4.3, 5.5, 5.0 |

Those rounds are short, and the two binaries' rounds do not coincide. Replaying one server's 2,000 rows in the same
four intervals of 2 s resolves small differences, but has warmer caches (40 partitions on 800,000 neurons):

| Partitions | Time saved with AVX-512 | With AVX2 |
|---|---|---|
| 8 | 11% to 12% | 1% to 4% |
| 40 | 11% to 12% | 12% to 14% |

## What stands in the way

A row of the full stand-in took 44 us at one partition, at a load of 11. MKL's level 1 took 72 us in another run, so
3 times needs 24 us. The shares of a profile, scaled to those 44 us, with estimated counts:

| Work | us |
|---|---|
| Prefetching about 2,500 lines of cells and neurons | 10.5 |
| Source index lookups | 3 |
| The scan | 6.5 |
| Adding about 7,000 positive terms into buckets, at 2 cycles each, and clearing them | 5 |
| Selecting visits | 2 |
| Exact sums, sorting and activation | 6.5 |
| Listing lines and skip connections | 5 |
| Activation coding, allocation and the rest | 5.5 |

The first four rows alone take 25 us, and only fetch each weight and add it once. MKL's loop pays for the same
cache misses. So 3 times needs the misses to overlap the arithmetic **and** a fifth of the arithmetic's 30 us removed.
[kernel-overlap.md](kernel-overlap.md) continues from here.

## Attempts

Variants alternated every 300 rows in one process; medians of 40 or 60 rounds.

| Attempt, on the full stand-in at one partition | Change in time |
|---|---|
| A second prefetch inside the scan, 48 lines ahead (kept) | -3%, -6% |
| Only that prefetch, 48 or 128 lines ahead | +18%, +10% |
| That, and each run's first line prefetched for the group | +4%, +1% |
| The next tile prefetched while terms are added, with and without the runs' first lines | +2%, +17% to +21% |
| Prefetches into the second-level cache; loads in their place | +20%, +18% |
| Groups of 100 or 250 sources; 2 or 6 buckets a cell in place of 3 | 0% to +3% |

On 2 million neurons at 1, 4 and 40 partitions, listing 16 or 32 lines at a time and computing addresses in the
prefetch loop stayed within 4%, in both directions.

Passes of one row are no slower than passes of 4,096 at one partition, despite their fixed costs. The guess is that
the lines of skip connections are then still cached when the next layer reads them. Carrying copies was not tried.

## The Graph Challenge

A tenth of the servers' samples were in the filter's exact sums, which dense activity should never reach. Only 19 of
the 1,200 rows stay active. A tile therefore had about 60 empty rows before each active one, and their targets
counted against the test for a dense tile. Tiles now start at a row with cells.

Server CPU seconds, as median (range) of five alternating runs on 4 cores at a load near 30:

| Partitions | Rows a request | Before | Without empty rows | And one load for each activation code |
|---|---|---|---|---|
| 1 | 1,200 | 0.57 (0.53 to 0.71) | 0.21 (0.18 to 0.33) | 0.22 (0.19 to 0.32) |
| 1 | 50 | 0.52 (0.47 to 0.60) | 0.35 (0.33 to 0.40) | 0.35 (0.29 to 0.39) |
| 8 | 1,200 | 1.91 (1.80 to 2.07) | 1.64 (1.36 to 1.89) | 1.61 (1.18 to 1.69) |
| 8 | 50 | 3.19 (3.07 to 4.79) | 3.14 (2.38 to 3.81) | 2.89 (2.39 to 3.05) |

At 8 partitions the largest function was the decoding of activations, and looking them up was close behind: each
server does both for every activation. Destination masks start only at 16 partitions, and were not tried here.

# Overlapping misses with the filter

## Problem

After [kernel-long-rows.md](kernel-long-rows.md), a row at one partition was 1.9 times as fast as in MKL's level 1, and
the aim is 3. Every attempt to overlap cache misses with arithmetic had failed.

## Method

Variants of the engine were built as shared objects, and took turns in one process on one core, every 512 or 1,024 new
rows. A figure is the median ratio of thread CPU times over 20 to 80 turns. Two copies of one variant differed by 1.5%.
Results had equal hashes. The machine is that of [kernel-forward.md](kernel-forward.md), at a load of 15 to 65.

## Why the earlier overlap failed

A loop read only the inputs' lines (about 470 a row) and did 9 ns of dummy work for each. Microseconds a row, two runs:

| Prefetches | Time |
|---|---|
| No access to cells at all | 5.0, 4.9 |
| All lines in one loop first, as before | 7.6, 6.9 |
| Inside the loop, 64 lines ahead | 8.8, 8.2 |
| That, after one loop over each source's first line | 6.2, 5.7 |

So a miss in the cache can overlap with work, and a miss in the TLB apparently cannot. The same scheme had gained
nothing in the old scan. The likely reason is that the scan alone spent 3 ns on a line, less than memory needs to deliver
one. Now the scan also adds the terms.

## Changes

Time relative to commit `c0b0a60`, on the full stand-in at one partition. Each line includes those above it, and comes
from a run of its own.

| Change | Time |
|---|---|
| 16-bit bounds, read once at the end in place of a running bound for each term; one-byte masks; 32 lines listed at a time | 0.94 |
| One prefetch for each page, and the rest inside the scan | 0.91 |
| A fixed number of queued terms added in each iteration of the scan | 0.88 |
| Exact sums with no probing or clearing; no sort for a scoring tile of one row; a flat source index; aligned arrays | 0.82 |
| No activation coding at one partition; a Bloom filter of twice 1,024 bits; sorted skip ranges moved and not copied | 0.73 |
| Overflow found by a checksum, not by a branch for each term; no row in the hash of a one-row tile | 0.70 |
| Sums tested where they are completed; neuron cells read directly; no bitmap for consecutive inputs | 0.95 of the line above |

That product overstates the gain on a quiet machine, where more of the time is memory. All changes against `c2a796c`,
with each variant on its own copy of the network:

| Network | Partitions | Pass | AVX-512 | AVX2 |
|---|---|---|---|---|
| Stand-in, at a load near 20 | 1 | 64 rows, three runs | 0.73, 0.75, 0.75 | 0.80, 0.83, 0.80 |
| | 1 | Training | 0.82 | |
| 3 million neurons, at a load near 60 | 6 | Newest | 0.89 | |
| | 6 | 1 behind | 0.90 | 0.95 |
| | 6 | Training | 0.91 | 0.96 |
| | 40 | Newest | 0.90 | |
| | 40 | 1 behind | 0.91 | 0.96 |
| | 40 | Training | 0.90 | 0.92 |
| | 6, 40 | One row, 1 behind | 0.86, 1.02 | |
| Wide, 2 million neurons | 8 | Newest; with AVX2, 1 behind | 0.89 | 0.92 |
| 32 dense neurons, 2 million | 4 | The same | 0.89 | 0.94 |

The flat index costs up to half a byte a connection, so the stand-in has it up to 9 partitions.

## Beside MKL

Rows a second from `compare_forward`, as medians of 15 rounds (5 in the first two lines). For the third and fourth lines the
old engine was a further system in the same rounds; a third such comparison ran into its timeout.

| Engine | Rows a second | Old engine | MKL level 1 | Its batch size | Speed-up | Old engine's |
|---|---|---|---|---|---|---|
| Only the old one | | 23,900 | 11,100 | 64 | | 2.2 |
| Without the last line of the changes | 26,000 | | 11,200 | 512 | 2.3 | |
| Final | 25,700 | 20,600 | 6,550 | 8 | 3.9 | 3.1 |
| Final | 24,900 | 18,400 | 7,480 | 4,096 | 3.3 | 2.5 |
| Final | 24,500 | | 5,720 | 1 | 4.3 | |
| Final | 23,000 | | 7,120 | 4,096 | 3.2 | |

**Part of the speed-up is the machine's.** MKL was a third slower in the later runs, and the old engine's speed-up rose
with that. Noisy trials also gave MKL small batches in the two runs with the highest speed-ups. The engine's own gain is
1.25 to 1.4 times. Applied to the earlier speed-ups of 1.9 and 2.2, that gives 2.4 to 3.0.

On an idle machine without AVX-512, the engine of `7d05e86` [measured below that estimate](peers.md#forward-pass).
Its own rate was about the same there as in the last line above, and the peers' rates were 1.6 to 2.6 times as high.

## What stands in the way

A row has 2,030 lines and 13,400 visits. The filter selects 540 visits to 410 targets, of which 190 are candidates.
Shares of a profile at a load near 20, where a row took 32 to 46 us:

| Work | Share |
|---|---|
| Loops that only wait for about 700 scattered lines: each page of cells, the index and the neurons | 28% |
| The scan, which adds about 6,700 terms, and the misses that it does not hide | 32% |
| Clearing and reading the bounds, and selecting visits | 9% |
| Exact sums and activation | 14% |
| Listing sources, lines and skip connections | 11% |
| The rest | 6% |

The goal of 8 times would leave 11 to 19 us. Reading 2,030 lines at this machine's sequential rate takes 11 us, and the
scattered lines take 9 more.

## Failures

| Attempt | Result |
|---|---|
| Page prefetches inside the loop that lists lines | 6 to 8 points of the old time slower: they took twice as long as in a loop of their own |
| Only page prefetches at older versions too | 3% to 6% slower at 6 partitions |
| Scan prefetches 32 lines ahead; into the second-level cache | 10% slower; 0% to 11% slower |
| Non-temporal scan prefetches | 1% faster. Left out, since other CPUs then bypass the cache from which exact sums read |
| The next tile prefetched while selecting and summing | 1% to 2% faster, within the noise |
| Selected visits taken from bit masks, lowest bit first; or by the byte compression of VBMI2 | 0% to 3% faster. The first loses the order that training uses, and the second needs another target |
| A scaled activation computed once for each source | No gain at 1 partition, and 2% slower at 40, where most sources have no cell |
| The scan cut from 102 to about 65 instructions for two lines | 1% faster |
| Twice the buckets; groups of 1,024 or 2,048 sources | 0% to 3% slower |

The zeroing form of `vpcompressd` ran once in five cycles here, because it waits for its destination register. The merging
form is used now, but no loop became measurably faster.

Two changes of algorithm were rejected on paper, and not built:

- **A compact copy of each repeated source, shared by a pass's rows.** It would shorten the scan. But the 540 selected
  visits lie in most of a row's sources and need the exact weights, so the page walks would remain.
- **Skipping small terms or weak sources.** Any source can add to an active neuron, so every target id must be read. And
  the bound must allow for all 112 sources of a layer meeting at one target, so hardly a term is small enough.

## The Graph Challenge

Server CPU seconds for the 1,200 rows, as the range of five runs on 3 cores. The two binaries ran one after the other,
and GraphBLAS took 0.29 to 0.46 s beside both.

| Partitions | Rows a request | `c0b0a60` | After |
|---|---|---|---|
| 1 | 1,200 | 0.18 to 0.30 | 0.12 to 0.21 |
| 8 | 1,200 | 0.83 to 1.40 | 0.67 to 0.77 |
| 8 | 50 | 1.98 to 2.29 | 1.88 to 2.24 |

Another series at 8 partitions showed less: 2.5 times GraphBLAS's CPU time before, 2.3 with the flat index, and 2.1 with
destination masks too. Masks halved decoding and lookups, and splitting the payloads took half of that back. Of the
servers' samples, 27% are now in the operating system and 14% in the sums. Small requests gained nothing; their cost is
the 119 exchanges of each pass.

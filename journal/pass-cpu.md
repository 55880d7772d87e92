# The CPU time of a pass

## Problem

After [kernel-layers.md](kernel-layers.md), a score over 40 partitions took 0.55 to 0.62 of the time of commit `69dee94`. The aim was
a half, and a third as a goal. One partition ran at 2.3 times MKL's speed, which was the aim with no margin. Training on the Graph
Challenge seemed slower than in `69dee94`.

## Method

Variants were shared objects that took turns in one process on one core, every 100 to 2,000 new rows. A figure is the median ratio
of thread CPU times over 11 to 201 turns (3 to 5 for the Graph Challenge), and results had equal hashes. Unless stated, it is for
the full stand-in on 22 + 13 + 5 partitions, with passes of 100 rows, one step of 8,000 rows behind, and AVX-512. The machine was
a 32-vCPU Zen 5 at a load of 15 to 130. Absolute times varied by a factor of 3, and ratios by about 2%.

## Result

The two `engine_benchmark` programs took turns on one core every 0.1 s, for 4 to 7 rounds. Mean microseconds a row, for `ab82bdc`
and for `69dee94`:

| Measure | AVX-512 | AVX-512 again | AVX2 | Ratios |
|---|---|---|---|---|
| Score | 94, 190 | 78, 164 | 100, 194 | 0.49, 0.48, 0.52 |
| Score, one version behind | 105, 234 | 81, 196 | 107, 250 | 0.45, 0.41, 0.43 |
| That, with the caches to each node (`69dee94`: 40 times one server) | 76, 155 | 60, 128 | 77, 158 | 0.49, 0.47, 0.49 |
| Training step | 116, 216 | 99, 178 | 127, 230 | 0.54, 0.56, 0.55 |

**A half has a margin only behind the newest version, and is missed at the newest with AVX2. A third is far off.** One partition of
`5786aad` ran at 2.72, 3.11 and 3.14 times MKL's level 1 with AVX-512. The earlier 2.3 was with AVX2 at a lower load; the changes
themselves gained about 10% there.

## Changes

Time with a change over time without it. The router's column replays its work alone.

| Change | 40 partitions | Router | Elsewhere |
|---|---|---|---|
| Freed arrays kept by each thread | 0.96 to 0.98 | 0.84 to 0.93 | 0.93 to 0.98 at 1 partition |
| Rice columns in vectors, in place of Golomb columns | 0.97 | 0.80 | 0.92 on the router at 20 rows |
| Candidates activated into the output; matched lines listed before their visits; dense terms in batches of 32 lines | 0.99 | | 0.96 at 1 partition; 0.86 on `small.toml`; 0.73 on the Graph Challenge |
| That, and only linear targets traced in dense tiles | | | 0.55 for a Graph Challenge training pass |
| Sorted lists joined without records, and the router's vectors from kept arrays | | 0.87 | 0.81 on the router at 20 rows |
| Sources freed when the forward hop ends, so that the next request finds them cached | 0.96 | | |
| Groups of 4,096 sources and lookups in batches of 1,024 | 0.98 | | 0.97 at 20 rows |
| Line copies found in batches of 1,024, with no copy of the indices | 0.98 | | |
| A partition's own inputs found with vectors | 0.99 | | |
| The end offset of a range prefetched too | 0.99 | | 0.97 at 1 partition |
| Requests reserved once, and 256 kept arrays of each size in place of 128 | 0.99 | | 0.98 at 10 rows |
| Radix sort in place of the vector quicksort, which makes a system call | 1.00 | 1.02; 0.95 with AVX2 | 0.96 at 10 rows |
| Small arrays aligned to cache lines, and on huge pages (together) | 0.85 to 0.87 | | 0.99 at the newest version |
| Of that, huge pages from 1 MiB in place of 2 | 0.96 | | 0.94 at 10 rows |

The largest gain was found last, and by accident. Huge pages from 512 KiB on gained far more than page walks could explain. Arrays
below 2 MiB had come from `calloc`, so **each line copy lay in two cache lines**. `69dee94` has the same flaw. A server of the stand-in reserves
more than 2 MiB for its copies, so it gains only the last line of the table. The whole gain is for small partitions, and for this benchmark.

Rice columns take as many bytes as the Golomb columns of [pass-payloads.md](pass-payloads.md). Listing the positions of unusual values
fixed another cost. When two fields of a row hashed to one input, its value of 2 added 3 bytes to every other input of the pass: 10,100
bytes a row in place of 8,300. Replies now have output weights in place of coded logit terms, for 75 more bytes a row.

A pass still allocates the strings of its requests and replies, and one state for each request. The router still codes a list again
for each reader that it filters for.

## Roofline

This virtual machine behaves as if its host used small pages: 8,192 cached lines cost 0.6 ns each when adjacent, and 2.8 ns when 4 KiB
apart inside huge pages. Nanoseconds for each of 1,600 to 2,400 uncached lines, prefetched and then read:

| Lines spread over | Prefetches alone | With 48 instructions (4 ns) after each | With 160 (13 ns) |
|---|---|---|---|
| 1 MB | 13 | 9 | 20 |
| 14 MB, like a source index | 12 | 28 | 49 |
| 14 MB, ascending | 9 | 13 | 25 |
| 300 MB, like a partition's cells | 37 | 67 | 130 |

So each distinct 32 KiB, which is one line of page table entries, costs about 38 ns, and hardly any work overlaps with that. Every
further line costs about 6 ns. A row reads 3,770 lines of cells, of which 1,960 are distinct within their request.

| For one row | Distinct 32 KiB | Distinct lines | Microseconds |
|---|---|---|---|
| Cells and neurons (counted) | 615 | 1,960 | 31 |
| Source index (estimated) | 220 | 1,500 | 16 |
| Bitmap of the line copies (lines counted) | 15 | 840 | 6 |

That is 53 us, measured at a load near 17, beside the 81 to 107 us above. Repeating each request until it was cached halved its time,
which agrees. A third of `69dee94` would leave 12 to 30 us for all instructions, which now take 30 to 55, and no loop has over a seventh of those.

## Failures

| Attempt | Result |
|---|---|
| One index lookup for each distinct source, with the ranges transposed beside the sources | 0% to 5% slower. The lookups fell from 11.6% to 9.2% of the profile, and the wider records took that back |
| A summary bit for each word of the line copies' bitmap | 3% to 5% slower. It cut the bitmap's lines from 840 to 320, but 54% of the lookups pass it: frequent sources are the changed ones |
| The next tile's bitmap words, or this tile's inner lines, prefetched between the page walks | From 2% faster to 9% slower |
| The next tile's inner lines prefetched between the filter's loops | 3% faster at 1 partition with AVX-512, and nothing elsewhere |
| Index lines prefetched by ascending id, before or during the transposition | 1% to 4% slower |
| List coding compiled for each instruction set | The router was 8% slower; lists are short |
| An unrolled transposition with one store for a source; a reserved training trace; slices 100 times as long | No change |
| Other sizes of tiles and bucket tables; a longer or a second prefetch distance; non-temporal prefetches | Within 2% |
| Prefetches into the second-level cache; no prefetch of the bitmap | 5% and 9% slower |

Kept arrays that came from one arena of huge pages gained 3%, and 7% at 10 rows. That trial never returned memory, and a bounded
arena was not built. Nor was a filter that scans each distinct source once: by instruction count it gains 5% to 10% at 100 rows and
nothing at 20, as a second kernel beside the first.

## The Graph Challenge

The slower training was probably an effect of the measurement. Twelve batches on four connections form different steps in each run, and the
first steps decide how many rows stay active: one binary took 0.6 to 3.6 s. On one connection every run of both commits ends with the same
digest. Seconds for those 12 batches of 100 rows, on 8 partitions with 4 threads each, in alternating runs:

| Cores | Connections | `69dee94` | `ab82bdc` |
|---|---|---|---|
| 2 | 1 | 6.4, 8.8, 7.6 | 1.8, 2.0, 2.2 |
| 2 | 4 | 8.0, 6.4, 2.2 | 3.2, 3.6, 0.6 |
| 10 | 1 | 3.2, 3.2, 3.6 | 1.0, 1.3, 1.1 |
| 10 | 4 | 3.0, 3.5, 3.7 | 1.2, 1.3, 1.4 |
| 20, shared with other jobs | 1 | 3.6, 3.7, 12.7 | 1.0, 1.0, 3.1 |

These figures include other changes to training. A quarter of the cluster's samples had been in writing a trace record for nearly every visit, and then dropping those into saturated
neurons. Scoring now spends a quarter of its time on three instructions for each visit, which add its exact 64-bit term, and a quarter on
computing the terms. A kernel with one row in each lane would divide both by up to 8. It was not built, because a scoring pass has less
than one active row on average.

## The Graph Challenge on ab82bdc

All figures are from one shared 32-core AMD EPYC virtual machine that other work kept saturated. "Load" is its
load average, so wall times are pessimistic. CPU time is user plus system time.

`taskset -c 0-1 python bench/partition/graph_challenge.py DATA` imports the Sparse DNN Graph Challenge network
(MIT, IEEE and Amazon; 120 layers of 1,024 neurons), serves it on 8 partitions with 1 replica, and scores its first
1,200 inputs. The 19 rows with a positive logit are exactly the published truth. Cut to 5 layers, the logits differ
from SciPy's in float64 by at most 5.7e-6 of `max(logit, 1)`.

| 1,200 inputs on the same 2 cores, five runs of ab82bdc in turn with GraphBLAS at load 67 | Wall | CPU of the servers |
|---|---|---|
| 8 partitions, one HTTP request | 0.17 to 0.23 s | 0.17 to 0.20 s |
| 8 partitions, `--request-rows 50` on 4 connections | 0.14 to 0.22 s | 0.11 to 0.20 s |
| `--partitions 1`, one request | 0.14 to 0.18 s | 0.11 to 0.18 s |
| SuiteSparse:GraphBLAS 9.4.5, as one float32 batch in one process (all 15 runs) | 0.13 to 0.19 s | 0.22 to 0.33 s |

In the median, 8 partitions take 1.3 times as long as GraphBLAS, HTTP and JSON included, and one partition takes no longer.
These runs predate the [memory checksums](../docs/failures.md#memory-errors).

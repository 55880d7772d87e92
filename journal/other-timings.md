# Timing everything beside the main job

## Problem

Only the base load had been tuned. `bench/timings.py` timed the rest on 5 cores of a 32-core machine at a load average of
15 to 85, where single figures vary by a factor of 2 or more.

| Operation | First measurement | Rough floor | Outcome |
|---|---|---|---|
| A batch of 5,000 wide rows, 2 million neurons, 2 x 2 | 8 to 10 s, then 504 | 2 s on all four servers | Partly fixed |
| A partition's digest, computed twice in a rejoin | 14 to 22 ns a connection | 2 ns | 2.8 times as fast |
| `draft` of 103 MB | 6 s | 0.5 s, libcsv's share | A small gain |
| `verify` | 75 to 86 us a row, on 3.9 of 5 cores | 46 us, the engine's forward pass | A small gain |
| The gateway | 15 us a score and 5 a training row, at 50,000 and 100,000 a second | 6 us a score in the kernel and TLS | 5% |
| Loading a partition | 35 to 60 ns a connection | Up to half is the first write to each page | Left |
| Wide and dense networks | 11 to 12 ns a visit to score | The stand-in's 9 | Left |

## Changes

Lists are three alternating runs.

| Change | Before | After |
|---|---|---|
| Digest: target ids from a compact array in a loop of their own, then vector hashes. CPU seconds for a sixth of the stand-in | 5.58, 5.85, 5.83 | 2.04, 1.99, 2.19 |
| Vector sort of hub draws. CPU seconds to load the same; page faults dominate the spread | 15.6, 9.7, 11.5 | 10.6, 8.5, 11.3 |
| The straggler timeout grows with the largest batch | Two healthy servers removed as slow for a batch, and 504 for the second batch, in both of two runs | None removed as slow; three batches in 9.1, 5.4 and 4.7 s, one run |
| Row sort on the widest vectors, and one posted task for the scores of a read. Gateway CPU at 2x over the controllers', which cancels the machine's speed | 2.23, 2.15, 2.22 | 2.10, 2.12, 2.08 |
| `draft` skips the heap, the name lookup and the normalization where it can. CPU seconds, all three together | 5.6, 5.4, 5.7 | 3.1, 4.5, 5.2 |
| The reference selects terms with a gradient without branches. Share of the profile | 4.2% | 2.4% |
| The reference faults in spare cache blocks on all threads between steps. Seconds for 2.6 million rows, with the row above and the row sort | 79.0, 55.9, 59.0 | 74.5, 52.0, 58.6 |

The last gain is within the noise; an earlier pair gave 56.3 against 44.3 s, on 3.9 against 4.7 cores. It was kept on
reasoning: the first write to a huge page takes up to 7 ms here and held a mutex that every thread soon needs, which should
cost more with 32 threads. That was not measured. The serial part of a replay is 44 ns a row.

## Failures

- **A reference filter without lists of terms,** which tested a second pass against a 2,048-bit summary in registers: 37%
  of the profile against 36%.
- **Sums stored in the hash table's slots:** no gain in the forward pass, and updates a third slower.
- **Hoisted pointers, and saturation through an overflow test:** no gain.
- **The guess that the host disables speculative store bypass.** A microbenchmark refuted it. The filter's scalar loops run
  about three instructions a cycle.
- **`hwy::Sorter` for short rows.** Each call costs about 550 ns, even for three keys.
- **mimalloc and tcmalloc,** preloaded into all nodes. Gateway CPU seconds in 8 s at 2x were 7.1 and 6.6, and 6.8 and 5.6,
  against 6.6 and 7.7 with glibc: not resolved. Allocation is about a tenth of its profile.

## Large batches

A batch was then one pass on one model replica. During the three wide batches, 661 of 1,248 scores were refused as stale,
and two servers once missed a probe. [large-batches.md](large-batches.md) continues from there.

# Tiles, line copies and the source index

## Problem

Under training load most scoring passes are one version behind the cells, and the kernel of
[kernel-forward.md](kernel-forward.md) then cost 1.6 to 1.8 times as much at 4 to 8 partitions. It added
the step's largest change (0.03) to every weight, beside thresholds of 0.22 to 0.58, and searched the
step for each connection into a candidate. At 40 partitions a row has about 22 sources, 110 visits and 2
candidates in a layer, and some 15 loops each ran for that little.

## Method

The machine (32 vCPUs of Zen 5, no hardware counters) had a load of 25 to 110, and one binary varied by
a factor of 2 from minute to minute. So the variants ran at the same time **on the same core**, each
timed in thread CPU time. Identical binaries then differed by 1% at 40 partitions and by up to 7% at 8.
Sharing the caches raises the absolute figures.

A temporary program loaded only partition 0, applied 8 recorded steps of 8,000 rows, and replayed what
that partition had received in 100 to 400 passes of 100 rows, without AVX-512. Every variant's results
had the same hash. Unless stated, a figure is one such run, in microseconds a row on that one server.

## Roofline

What one server does for a row:

| Partitions | Index lookups | Lines | Of which read again for skip connections | Visits | Selected | Candidates |
|---|---|---|---|---|---|---|
| 40 | about 95 | 115 | 11 | 337 | 13 | 6 |
| 8 | 176 | 376 | 47 | 1,630 | 65 | 28 |
| 4 | 176 | 659 | 82 | 3,463 | 170 | 65 |

Under that load, a line prefetched in a tight loop cost 2 to 4 ns in 8 MB, 6 to 11 ns in 32 MB to 1.5 GB,
and 11 to 22 ns in 3 GB. A simple loop ran 8 instructions a nanosecond. With nothing cached, the accesses
take about 1.5, 5.5 and 11 us. Instructions, estimated from the loops at 20,000, 55,000 and 100,000, take
2.5, 7 and 12 us. Measured rows took 3.7 to 7.8, 11 to 22 and 22 to 48 us, so the best runs are at the
**sum** of the two limits. Overlapping them would gain up to a factor of 2, and every attempt failed.

## Changes

| Change | Measured on | Before | After |
|---|---|---|---|
| Line copies; loops over tiles of rows; a Bloom filter in two registers in place of gathers (one rewrite; best of 5 on separate cores) | 4 partitions, behind | 64.5 | 35.8 |
| | 4 partitions, newest | 33.8 | 33.0 |
| | 40 partitions, newest | 5.09 | 3.74 |
| Source index in blocks (not timed by itself) | Bytes a connection at 40 and 8 | 9.81, 9.17 | 9.58, 8.93 |
| Visits compacted before hashing and rounding | 40 and 8, behind | 7.95, 18.0 | 7.43, 18.1 |
| Fewer instructions in rank and block lookups | 40 and 8, behind | 7.43, 18.1 | 7.22, 17.7 |
| Activations coded by their distance from the cap | Bytes a row into a server at 40 | 339 | 301 |
| The decoder for that format | 40 and 8, behind | 5.58, 12.2 | 5.24, 11.5 |
| Relays copy codes and do not decode them | ns a record, 7 receivers | 32.9 | 13.2 |
| Bitmap over the partition's own inputs only | Bytes a connection at 40 | 9.58 | 9.45 |
| No branch in the activation function | 40 and 8, behind | 5.24, 11.5 | 5.12, 11.5 |
| Line copies for four steps, not one | Cost 2 versions behind / newest, at 40 and 8 | 3.1, 4.4 | 1.25, 1.22 |
| No conditional store in the filter's accumulation | 4, mean of the three kinds of pass | 33.7 | 32.8 |
| A source's lines listed together | 4, the same | 53.5 | 51.4 |

All together, in three runs:

| Partitions | Pass | Before | After |
|---|---|---|---|
| 40 | Score, newest | 8.60, 6.34, 7.04 | 6.24, 4.65, 5.22 |
| 40 | Score, 1 behind | 10.60, 7.88, 8.81 | 6.97, 5.29, 5.78 |
| 40 | Training, forward | 9.17, 6.80, 7.57 | 6.71, 5.01, 5.56 |
| 8 | Score, newest | 16.1, 17.0, 16.8 | 14.4, 15.0, 14.2 |
| 8 | Score, 1 behind | 26.4, 26.6, 26.5 | 15.9, 16.9, 15.9 |
| 8 | Training, forward | 17.3, 18.1, 17.5 | 15.5, 16.2, 15.3 |
| 4 | Score, newest | 33.2, 25.9, 31.8 | 29.6, 22.2, 27.6 |
| 4 | Score, 1 behind | 61.3, 47.1, 54.9 | 33.3, 25.1, 31.4 |
| 4 | Training, forward | 36.3, 28.3, 33.8 | 32.1, 24.7, 30.5 |

With all 4 partitions in one process (`engine_benchmark`, 13 GB, both binaries on one core), the gain at
the newest version vanished. In ns a visit, for five rounds:

| Pass | Before | After |
|---|---|---|
| Score, newest | 11.0, 8.3, 9.9, 7.7, 7.2 | 11.7, 7.8, 10.4, 8.5, 6.8 |
| Score, 1 behind | 19.7, 20.5, 16.6, 12.2, 9.9 | 12.5, 11.6, 10.0, 9.0, 7.3 |

Other shapes, in the same way on 4 million neurons, before the last change; ranges of three rounds:

| Shape | Newest, before | After | 1 behind, before | After |
|---|---|---|---|---|
| Wide, 8 partitions | 10.1 to 12.8 | 12.9 to 14.7 | 18.8 to 20.3 | 13.5 to 14.2 |
| 32 dense neurons, 4 partitions | 8.8 to 11.3 | 6.7 to 9.8 | 17.2 to 22.3 | 10.2 to 11.6 |
| Passes of one row, 8 partitions | 18.9 to 19.4 | 17.1 to 19.0 | 30.1 to 34.3 | 18.6 to 21.6 |

So the wide variant **lost** about 20% at the newest version; [kernel-long-rows.md](kernel-long-rows.md) continues from here.

## Older versions

| Option | Verdict |
|---|---|
| Widen the bound and look up the candidates' connections | The previous design. |
| A "changed" bit in each cell's key | Not built: the connections that the filter selects are the ones that training changes. |
| Patch each line from the step's sorted changes | 3 to 4 times the cost at two steps. Kept only for steps before the last four. |
| Copy each line before a step first writes it | Chosen. The kernel sees only line addresses. Making the copies took 0.7% of the servers' CPU in a running 4-partition cluster, and finding them 0.6%. |

The first version kept copies of one step, on the guess that passes are never further behind. But the
interval between steps can be as short as 2 ms.

## Dense activity

Summing in an array scores the Graph Challenge's 1,200 rows (98 million visits) in 0.29 to 0.32 s of
engine time on one partition, and in 0.53 to 0.68 s over 8. Allowing two targets a cell instead of one,
with a cheaper scan for candidates, took one partition from 0.45 to 0.66 s to 0.37 to 0.41 s in another
run. Choosing the array by the previous tile's share of active targets was much worse (0.73 to 0.89 s), and
did not help the wide variant.

## Failures

| Attempt | Result at 40 and 8 partitions |
|---|---|
| Prefetch 32 lines ahead inside the scan, and not for the group | 8% to 13% slower |
| Both kinds of prefetch; the group's prefetch loop run twice; the next tile prefetched during accumulation | Within 3% |
| Only a run's first lines prefetched for the group, and the rest during accumulation | 4% to 10% slower |
| Loads in place of prefetches; prefetches into the second-level cache | 4% to 8% slower |
| Non-temporal prefetches; the exact sums split into three loops (both at 4 partitions) | No change |
| Groups of 200 to 2,048 sources, tiles of 300 to 1,200 cells, half the bucket table | From 2% faster to 6% slower |
| AVX-512 | 1% to 3% faster than AVX2 |

`std::ranges::copy` from a constant range is an element-by-element loop in libstdc++ 12. It hid half of
the new decoder's gain.

## Not done

- Leaving out skip connections altogether saved 9% to 16%, and they are 7% of the visits. Carrying copies
  of their lines could gain only a part of the difference.
- The goal of 9 bytes a connection at 40 partitions was missed. Beyond the 8 of a cell, the index takes
  about 0.65, the dirty bitmaps 0.39 and the neurons 0.31.

# Training steps on several threads, and their CPU time

## Problem

At 6 x 3 with two threads a server, a quarter of a step went to encoding gradients, updating and staging, on
one thread ([one-machine.md](one-machine.md)). Summing gradients and decoding payloads were serial too, so a
second thread made the backward pass slower. A 6 x 3 cluster that only trained, on a quarter of the stand-in,
had a flat profile: about 38% forward pass, 11% staging, 11% kernel, 9% libc, 7% updating, 6% backward pass,
6% encoding gradients and 5% TLS. [step-costs.md](step-costs.md) has the roofline.

## Method

The machine (32 vCPUs of Zen 5) had a load of 25 to 70, and equal runs one after the other differed by 40%.
So two builds of `step_benchmark --no-avx512` ran at the same time on one core, each under `perf record`, on a
quarter of the stand-in with steps of 6,000 rows. Unchanged functions then mostly agreed within 5%. Sharing a
core raises every figure. Each is one run, in microseconds of CPU a row, over one replica of all partitions.

## Result

Before is ec26b58, and after is abadc61.

| Functions | 6 partitions | 40 partitions |
|---|---|---|
| Backward pass, errors and gradient sums | 24.0 to 19.3 | 36.4 to 25.6 |
| Sorting, splitting and updating | 20.2 to 16.4 | 18.6 to 15.4 |
| Staging | 9.7 to 8.9 | 11.5 to 10.3 |
| Integer columns, for all of these and for rows | 9.7 to 6.0 | 19.8 to 13.1 |
| Decoding activations, which scoring does too | 8.2 to 5.0 | 39.2 to 16.8 |
| Allocation and copies | 17.5 to 11.6 | 60.7 to 47.4 |
| All, with the forward kernel, which also changed | 228 to 202 | 469 to 400 |

Staging hardly gained. Half of it is the cache misses of the cells, their copies and the dirty bitmaps.

This is elapsed time with `--threads 2`, on a third of the stand-in in 2 partitions: medians of three rounds, with
the two builds side by side. Reading an increment, which did not change, was 14% faster in the second.

| Phase | Before | After |
|---|---|---|
| Backward | 31.3 | 11.2 |
| Encode gradients | 16.0 | 7.8 |
| Update | 15.8 | 7.6 |
| Stage | 12.0 | 6.3 |

Against one thread of the same build, two were only 1.2 to 1.4 times as fast in another such run, and no faster at
encoding. Two tables hold many parameters twice, and each is sorted.

## Each change

| Change | Its own gain, at 6 and at 40 partitions |
|---|---|
| A gradient table for each thread, sized from the last step; encoding, updating and decoding by ranges of indices; staging in chunks; separate loops for connections and neurons (one rewrite) | On one thread, 56.3 to 51.1 at 6. The p99 of a backward slice went from 3.8 to 1.3 ms, since tables no longer grow. |
| Columns coded eight values at a time, in the same format. Two permutations of a 32-byte window replace a gather. | 10.2 to 6.6 at 6 |
| Activations decoded and errors added by ranges of rows; a partition's own errors not encoded | Moves about 9 us at 6 into parallel code, at no less CPU time |
| The output of activation decoding prefetched before the scatter | 7.0 to 5.1, and 22.9 to 11.4 |
| Traces sized from their first rows; arrays start at 32 elements | 2.8 and 4.4 in libc |
| Each bucket's next line prefetched in the radix sort | 2.9 to 2.0, and 2.0 to 1.8 |
| Traces prefetched in the backward pass | 6.5 to 5.8, and 10.5 to 10.0 |
| Backward loops over groups of rows | 3.9 to 3.5, and 9.0 to 5.9 |

## What failed

- Prefetching a gradient's slot while computing it: the table gained 1.3 us and the kernel lost 2.1.
- Masked stores into the slot, in place of a store whose address depends on it: 6.8 to 6.7.
- Huge pages for the heap (`glibc.malloc.hugetlb=1`): the table's share of a cluster's profile went from 2.9% to
  2.5%, and the servers used no less CPU.
- Other ways for the thread pool to wait; see below.

## Workers wait for a core

With two servers of two threads on five cores, a worker ran for 5.3 s and was runnable but waiting for 7.7 s
(`/proc/PID/task/TID/schedstat`), although those cores were 30% idle. The main threads waited 1.1 s. The other 27
cores were overloaded, which may keep Linux from searching for an idle core, so an idle machine may differ.

The policy was switched every second within one overloaded run. These are training rows a second, and the 90th
percentile of a scoring pass in milliseconds. The last three lines come from a second run.

| Polling before a thread sleeps | 2 servers | 3 servers |
|---|---|---|
| 50 us, yielding (kept) | 15,800, 5 | 15,800, 16 |
| 5 us, spinning | 13,900, 4 | 15,000, 18 |
| 50 us, spinning | 15,600, 6 | 14,500, 41 |
| 300 us, spinning | 18,700, 13 | 14,700, 28 |
| 1,000 us, yielding | 17,800, 21 | 16,400, 26 |
| 50 us, yielding | 13,800, 8 | 13,900, 19 |
| The same, with workers kept off the caller's core | 14,300, 19 | 12,800, 22 |
| That, with 300 us | 17,100, 18 | 14,000, 24 |

Longer polling buys 13% to 24% where every thread has a core, little otherwise, and delays scores in both cases.

## Not built

- A worker that computes training stages by itself, with no join after each slice, would also overlap the main
  thread's messages. It needs a lock around the partition's versions.
- Decoding activations one group at a time would keep them in the cache, but a slice could then fail.

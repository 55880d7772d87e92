# The baseline

The tag `baseline` is commit `6be2b732a93e2eacdb976721a60228c8da08c83d`: the first whole version, with
a scalar hash-table kernel. Later versions are measured against it.

## Figures

`DURATION=15 bench/main-job LOAD...` on an otherwise idle 32-core AMD EPYC virtual machine: the stand-in
on 8 partitions x 3 replicas, TLS on, load generator included, with both pauses. The stand-in had
1,546,503,633 connections, of which 29.4% crossed 40 partitions, and a training row visited 13,834.

| Series of loads | Highest passing load, three runs | At 0.6: p50 / p99 ms |
|---|---|---|
| 0.2, 0.3, 0.4, 0.6, 1 | none, 0.6, 0.6 | not reached, 6.9 / 38.9, 6.7 / 28.7 |
| 0.6 on a new cluster | none, none, none | 7.6 / 442, 6.9 / 47, 6.8 / 47 |

`verify` passed on the first series, and was not run on the second. At 1, half of the scores were late
and batches waited for seconds. The failures at lower loads coincide with a cluster's first checkpoint.

Through `neurocut train` on 4 partitions x 3 replicas, the second-half AUC was 0.948 on the sales
reports and 0.950 on the handbook's payments. 400 server processes on one machine trained, scored and
verified.

## What the first comparisons found

**First-touch page faults.** The stall at the first checkpoint was every server writing to its dirty
bitmaps for the first time. In a virtual machine the host has to supply those pages, and all 24 servers
stopped for half a second. They are now touched while loading.

**A slower "faster" kernel.** The vector kernel was three times as fast as the baseline's on the
development machine, and failed at 0.6 in all six runs on the benchmark machine, training 14,000 rows a
second where the baseline did 24,000. Memory faults were the first guess, and wrong. Without AVX-512,
`Compress` in Highway 1.0.3 has a local 1 KiB table that g++ copies to the stack in every call. With
AVX-512 disabled on the development machine (`engine_benchmark --no-avx512`, 2 million neurons, 8
partitions), scoring took 29 to 33 ns a visit; with a static table it takes 9 to 10.

With that fix, on the same kind of machine (no AVX-512) and starting at 0.6 on a new cluster, the highest
passing load was 0.6, none and 0.6, against none in three runs of the baseline. At 0.6 the acknowledgement
p50 fell from 1.6 to 1.8 s to 0.11 to 0.23 s. A load of 1 still saturated that machine. The development
machine, with AVX-512, passed 1 in a single 15-second run. None of these runs was verified.

# The base load fails gate 1 on one machine

Found by a model testing the main benchmark. **Open.**

**How it showed.** c0cbdc7 ran `VERIFY=no bench/main-job 1` three times on an otherwise idle virtual machine with 32 AMD EPYC cores.
Each run followed a 45-second one of d6211c7. No run refused a score or failed gate 2.

| Figure | d6211c7, 45 s | c0cbdc7, 300 s |
|---|---|---|
| Score p50, ms | 6.7–7.9 | 13.3–15.1 |
| Score p99, ms | 22.0–23.6 | 43.0–47.1 |
| Late scores | 0 | 0.30–0.56% |
| Worst window's misses, of at most 1% | 0 | 2.11–4.02% |
| Acknowledgement p99, ms | 434–442 | 786–967 |

**Cause.** Probably the [memory checksums](bug-bit-flip-wrong-scores.md), which add about half to the engine's time: each verified line needs a second
cache miss for its checksum. In a profile of a cluster, their two main functions had 15% of all samples. The benchmark was not run without them.

**Failed attempts.** Each variant of `LineVerifier` ran in `engine_benchmark` at the same time as the present code, on a busy machine.

| Variant | Samples in the verification and its callers, against the present code |
|---|---|
| Prefetch each batch in loops of their own, with 128 or 512 entries | Over 10% more |
| Prefetch 24, 48 or 96 entries ahead of the hashing, with or without a branch to select the checksum | About 15% fewer in one run, and 3% to 16% more in the next |

None was kept. The checksums stay, because they prevent wrong scores.

**Test.** Only the benchmark shows this, and CI has no timed tests.

# Using the peers well

## Problem

A speed-up over a library means little if the library is used badly. The aim was 3 times the faster of
GraphBLAS and MKL on one core, and 8 as a goal. [docs/benchmark.md](../docs/benchmark.md#other-libraries-and-hardware-limits) has the results.

## Forward pass

The peers are called from C++, so no interpreter time or conversion counts against them. Single trials of
0.4 s on the full stand-in, one thread, in rows a second, at a load average near 45:

| Rows a batch | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|
| Engine of commit `88ee410` | 10,927 | 10,306 | 10,190 | 10,452 | 9,917 |
| `GrB_mxm`, default | 1,584 | 1,310 | 1,363 | 1,511 | 2,325 |
| `GrB_mxm`, hash | 2,221 | 2,095 | 2,083 | 1,992 | 2,086 |
| `GrB_mxm`, Gustavson | 302 | 1,073 | 1,606 | 1,913 | 2,161 |
| `mkl_sparse_spmm` | 405 | 910 | 1,267 | 1,550 | 1,678 |
| `cblas_saxpyi` and `cblas_sgthrz` | 4,515 | 5,438 | 5,384 | 7,566 | 7,851 |

- **The strongest peer is not a matrix product.** Both products visit every connection twice, the first
  time only to size the result (a third of GraphBLAS's time, half of MKL's), and they write thousands of
  sums a row of which 64 matter. Level 1 of the sparse BLAS adds into a dense vector and reads it back,
  with no result to build. Against it the aim was missed. It stays in the comparison as a row of its own.
- The code around the libraries is not their bottleneck: about a tenth of the products' time.
- MKL runs its generic kernels (`libmkl_def`) on this AMD processor. Overriding its vendor test with
  `mkl_serv_intel_cpu_true` changed neither the kernels nor the time in version 2025.3. With two related
  symbols overridden as well, the process ended before it printed a result.
- GraphBLAS 10, which has 32-bit indices, was not available.

The comparison also showed a slowdown of the engine at one partition. On 2 million neurons, `engine_benchmark`
scored a row in 55 to 80 us (median 63) at commit `88ee410` and in 72 to 106 (median 88) at `76e03f7`, over
three alternating runs of three rounds. MKL's level 1 went from 1.6 times the engine's time to 0.86, though
its loop also began to prefetch whole rows between those two runs.

## Training

Autograd over sparse tensors was rejected by reasoning alone: a step would handle a gradient for every stored
weight. Explicit indexing touches only visited connections, and handles the full stand-in.

| Sums by target | Rows a second without updates, one thread, chunks of 8 to 1,000 rows |
|---|---|
| `torch.unique` over all visits | 548 to 1,038 |
| The engine's bucket filter first, by `scatter_add_` | 1,223 to 2,913 |

The guess was that float32 rounding would flip neurons at their thresholds and make the two models drift apart
visibly. After eight steps the logits still differed by at most 6e-6. The check is sensitive nonetheless: with
backpropagation between hidden layers removed, the mean difference on 2 million neurons was 2.5e-3 in the second
step, against a limit of 5e-5.

## Method and results of 5786aad

The figures come from machines that ran other jobs too. Differences below 30% are noise there.
The engine's figures predate its memory checksums; see its [present speed](../docs/architecture.md#speed).

### Forward pass

All systems score the same rows on the initial version of the full stand-in: 1.55 billion connections, of which a
row visits 13,600. The engine holds it as one partition; [architecture.md](../docs/architecture.md#the-engine) has the cost of more.

- The peers get one float32 CSR matrix for each layer, skip connections included, on huge pages. Their results
  are read in place and unsorted, and `malloc` keeps their temporary memory.
- "MKL level 1" builds no product. For each row it prefetches the active neurons' connections, adds them into a
  dense vector with `cblas_saxpyi`, and reads that back with `cblas_sgthrz`.
- Trials choose each system's algorithm, batch size (1 to 4,096 rows a thread) and threading (the library's own,
  or independent callers). Then the systems alternate for 15 rounds of 8,192 new rows a thread.
- A logit more than 1e-4 from the engine's fails the run. The largest difference was 1e-7.

Rows a second on one thread, as median (range), in three shorter comparisons of 9 rounds of 4,096 rows. The machine is a 32-core
AMD EPYC with AVX-512, at a load near 60. The engine is commit 5786aad.

| System | First comparison | Second | Third | Engine's speed-up |
|---|---|---|---|---|
| neurocut | 38,300 (27,500 to 42,600) | 35,000 (27,700 to 46,400) | 33,900 (22,000 to 40,500) | |
| GraphBLAS, `GrB_mxm` | 3,070 (1,920 to 3,640) | 2,560 (1,940 to 3,620) | 2,080 (1,540 to 2,580) | 12.5 to 16.3 |
| MKL level 3, `mkl_sparse_spmm` | 3,760 (2,470 to 4,010) | 2,710 (2,180 to 4,980) | 2,740 (1,700 to 3,390) | 10.2 to 12.9 |
| MKL level 1 | 14,100 (9,000 to 16,200) | 11,300 (8,580 to 16,200) | 10,800 (7,250 to 14,000) | 2.7 to 3.1 |

An idle machine, or one without AVX-512, may give a lower ratio, as it did for an earlier kernel. [The journal](kernel-layers.md) divides up the
engine's time.

On 32 threads only an earlier, slower kernel was measured, in five rounds. The engine scored 416,000 rows a
second (330,000 to 421,000), which is 6.7 times GraphBLAS, 7.7 times MKL's level 3 and 2.0 times its level 1. Every system
was fastest with independent callers.

MKL uses its generic kernels on AMD processors, and may do better on Intel's.

### Training

Both systems apply the same eight steps of 8,000 rows to the full stand-in, and the last five are timed. The
PyTorch model uses tensor indexing with explicit gradients, so it too visits only active neurons. Trials choose
its chunk size, its threading, and whether it uses the engine's filter. It keeps no versions or digest. A step
whose logits differ from the engine's by more than 5e-5 on average fails the run. The largest single difference
was 6e-6.

On one thread the engine trains 8,470 rows a second in the median (7,240 to 9,990) and PyTorch 2,450 (2,360 to
2,710), a speed-up of 3.5. There is no figure for 32 threads yet; PyTorch's trials take minutes there.

The systems run one after the other. The engine runs as one server, which sums gradients and applies updates on
one thread. A cluster spreads that work over its servers.

### Hardware limits

Nanoseconds for each 64-byte line and thread, as the median of three rounds. A stand-in row of connections is a run
of 10 lines. Prefetches are issued for 320 lines at a time.

| Access | 256 MiB, huge pages | 12 GiB, small pages | 12 GiB, huge pages | The same, 32 threads |
|---|---|---|---|---|
| Dependent lines (latency) | 282 | 725 | 469 | 460 |
| Random lines | 46 | 125 | 80 | 79 |
| Random lines, prefetched | 11 | 88 | 41 | 37 |
| Runs of 10 lines | 32 | 79 | 55 | 61 |
| Runs of 10 lines, prefetched | 11 | 19 | 14 | 16 |
| Sequential read | 6.2 | 3.5 | 5.6 (11 GB/s) | 8.9 (229 GB/s in all) |

| Operation | Alone | 32 files or 16 links at once |
|---|---|---|
| Append 4 KiB and sync, p50 / p99 | 0.42 / 0.74 ms | 2.3 / 3.6 ms |
| Append 256 KiB and sync, p50 / p99 | 0.82 / 1.7 ms | 6.1 / 24 ms |
| CPU to send and receive 100 bytes over loopback TLS, one in flight | 64 us | 72 us |
| The same, 1,000 in flight | 0.60 us | 0.71 us |
| The same for each byte of 64 KiB messages | 3.2 ns | 2.8 ns |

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

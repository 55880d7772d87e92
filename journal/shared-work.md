# Preparation that workers continue by themselves

## Problem

One 32-core machine should carry 2.5 times the base load, and failed 1.5x. `bench/main-job` also still forced 18 servers of two threads, although `up` chooses 4 x 3 with three. It now uses the defaults.

The whole stand-in ran as 4 x 3 at an offered 2x, on a Xeon where other jobs left it 14.6 cores. It scored about 50,000 rows a second and trained 40,000. One profile of 6 s, of all nodes and the load generator:

| Work | Share of the CPU time | Largest items |
|---|---|---|
| Forward kernel | 38% | The scan 11%, write counts and line addresses 4%, adding bounds 4% |
| Preparing deltas, on three replicas | 12% | Copying lines 3%, stores 2%, cutting the dirty bitmaps 1.4% |
| Traces, gradient sums and updates | 10% | None over 1.2% |
| Payloads and integer columns | 11% | Sorting replies 3% |
| Copies and clearing; allocation | 4%; 3% | |
| Operating system; TLS | 6%; 3% | |
| Checkpoints; scrub | 3%; 2% | |
| Parsing, the protocol and the load generator | 10% | None over 0.5% |

The phases after the passes took 42% of a step's time. Preparation alone took 24%, about the CPU time that a busy server spent in it, so its three threads were worth one.
The node's thread forked and joined each slice of 0.3 ms. A worker that was scoring missed the slice, and nothing advanced while the node's thread handled messages.

## Design

`SharedWork` keeps a list of parts. Workers take slices of them as training work, after scores, and the node's thread takes one whenever it comes by. Encoding gradients, updating, merging deltas and saving
old values use it. With one thread the slices run in the same order as before, so the simulator stays deterministic.

- Arrays must not move under the workers, so all chunks are planned before any is computed.
- The node's thread reads the dirty bitmaps for checkpoints, so marking moved into the paused stores.
- A step that has stored nothing is discarded without writing its old values back, and a cut ignores it.
- A step of under 3,000 records is written in one pause, on one thread.

## Result

One server of three threads held the stand-in with 3 million neurons. It shared four cores of a busy machine with the other nodes and the load: 6,000 scores a second, and more training than it could do. Four alternating pairs of 12 s:

| Measure | Fork and join | Shared work |
|---|---|---|
| Thousand rows a second | 11.0, 13.1, 14.1, 14.1 | 12.9, 15.3, 18.6, 15.9 |
| Cores that the server used | 1.95, 2.12, 2.09, 2.16 | 2.12, 2.35, 2.50, 2.34 |
| Share of the time after the passes | 0.41, 0.46, 0.42, 0.45 | 0.33, 0.33, 0.31, 0.32 |
| Score p99, ms | 25, 20, 22, 21 | **29, 20, 26, 25** |

Training gains 13% to 32%, and **the slowest scores of this overload are up to a fifth slower**. Whether the longer pauses or the busier cores cause that was not separated.
A preparation of 1.1 million records now has about 6 ms of merging, 7 of planning, 20 of saving and 22 of stores. Planning and the stores still wait for the node's thread.

## Other attempts

| Change | Result |
|---|---|
| The dirty bitmaps cut one array at a time (kept) | That function fell from 0.17% of a cluster's samples to 0.03% and 0.02%. The three arrays have equal offsets in their pages, which presumably made loads wait for unrelated stores |
| The next tile's write counts prefetched while bounds are added | 0.98 to 1.00 of the time, which is within the noise. With each source's first line too, 0.97 to 1.04 |
| Prefetches for writing, in the stores, the line copies and the bitmaps | No change in those functions' shares |
| Each radix digit of a reply counted during the previous digit's pass | No change |
| The engine and the payloads compiled for x86-64-v3; with `-O3` for v2 | 0.98 to 1.01; 1.00 to 1.04 |
| A slice of every layer on 4 partitions, which would balance all phases | A forward pass took 110 us a row in place of 79, and a backward pass 25 in place of 19 (single runs) |
| Four threads for the two busier partitions, or five for all | Not resolved: other jobs left these runs only 8 to 12 cores. The default stays |

## Distance to the roofline

At 2 + 1 + 1 partitions a row visits 13,500 connections in about 2,000 lines, from 335 sources. The filter selects about 700 visits, for 250 candidates. `step_benchmark` on 10 million neurons, with steps of 30,000 rows:

| Work | us a row | Limit of the hardware |
|---|---|---|
| Forward, with payloads | 63 | About 3,200 random lines with the indices, the neurons and the counts: 22 to 32 us at [7 to 10 ns each](kernel-budget.md#roofline) |
| Backward, encoding and update | 13 + 6 + 7 | About 100 changed lines read twice, 2 us. The rest is sorting and hashing 700 gradients |
| Preparation, for each of three replicas | 7 | Five misses for each changed line, 3.5 to 5 us |

The line counts in the last column are estimates. So the forward pass is at 2 to 3 times its limit, and prefetching more gains nothing, which suggests that instructions bound it.

The profiled run used 0.16 ms of CPU for each row of either kind. At that cost 2.5x, with 162,500 rows a second and more of them for training, needs at least 26 of the 32 cores. Earlier runs left a quarter of them idle at the barriers of a step, and the servers of the
last two layers do 1.5 times the work of the others. **2.5x therefore has no slack, and has not been measured.** What remains is the balance of threads, the paused stores, and a flat profile in which only the scan has over 4%.

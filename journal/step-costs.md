# The cost of a training step outside the forward pass

## Problem

On one-core virtual machines a byte sent and received costs about 14 ns of CPU time. At 40 partitions
and 10 replicas, every row goes to 40 servers, and every change goes to 9 and is staged and
checkpointed by 10. `step_benchmark` was written to account for a step. It put the work outside the
forward pass at 412 us a row, more than the forward pass (287 us), and 238 us of that was bytes.

The machine had 25 to 120 runnable threads on 32 cores, and equal runs differed by up to 30%. Byte
counts are exact. "Small network" below is the stand-in at an eighth of its size, in 5 partitions, with
6,000 rows a step.

## Result

Medians of three rounds on the stand-in, before (2133787) and after, run one after the other, for one
row and one replica of every partition. [The last section](#phases-as-of-dd71d737) has the command.

| Phase | us, 40 partitions | Bytes | us, 8 partitions | Bytes |
|---|---|---|---|---|
| Decode rows | 9.7, 12.6 | 5,761, 3,585 | 2.1, 2.6 | 1,152, 717 |
| Backward and gradient sums | 32.3, 27.2 | 891, 578 | 34.3, 23.8 | 783, 525 |
| Encode gradients | 3.4, 6.1 | 1,465, 837 | 2.8, 7.8 | 1,457, 794 |
| Update | 11.7, 8.0 | 1,028, 494 | 11.4, 9.4 | 1,109, 531 |
| Stage | 6.1, 5.0 | | 6.5, 6.8 | |
| Cut and read an increment | 5.6, 3.4 | 584 | 5.6, 5.6 | 641 |
| All, with 10 or 3 replicas | 174, 138 | 17,000, 9,200 | 87, 81 | 5,100, 2,800 |

The last line's bytes are those between servers, with each error counted once. With them, 40
partitions went from 412 to 267 us. Most of the gain is in bytes, and some was paid for in cycles, so
one machine gains little. Staging took on the copies of old lines meanwhile, about 20 ns a change
([kernel-versions.md](kernel-versions.md)).

## Roofline

Updating prefetched, ascending random words of a 2 GB array took 7.5 to 9.4 ns each. A row has about
900 gradient terms, and its share of a step is about 125 changes in about 85 cache lines. At 9 ns a
line, 2 ns a term and 1 ns an input, the estimated floor at 40 x 10 is 22 us: 0.8 for each staging, 0.7
for each checkpoint, 1.3 for the update, 3.5 for the backward pass and 2 for the rows. The result is 6
times that. The profile is flat: no function outside the forward pass has over 3.3% of a server's
time, and decoding one integer, 21 instructions, takes 3 ns here.

## Each change

| Change | Its own gain |
|---|---|
| Deltas as sorted gaps and differences of bit patterns, in an exponential Golomb code. A weight's difference has 14 bits on average, a bias's 24. Receivers merge, and no longer sort. | 8 to 3.8 bytes a change. No clear change in staging time. |
| Gradients sorted by the sender with a radix sort inside the table, and coded the same way. Owners merge, and no longer hash. | 43% fewer bytes. Encoding and updating together took 1 us less at 40 partitions and 3 us more at 8. |
| Rows in blocks that name each neuron once | 144 to 89 bytes in a batch of 100, and to 123 alone. For a row of a batch, decoding went from 220 to 310 ns and encoding from 290 to 850 ns. |
| Errors in columns | 33% fewer bytes |
| Each neuron's error computed once, and no branches on repeated sources | About 20% of that function's samples, in one profile |
| Table probes and searches for errors' neurons in rounds over a block | Backward time over forward time on the small network: 0.21 to 0.175 |
| Prefetching each search's next probe | 0.175 to 0.155 |
| A column encoded in one pass, with its order from a sample | Encoding a row of a batch: 530 to 440 ns, for 0.3% more bytes |
| Cuts in slices | The longest calls, 2 to 5 ms (14 at 8 partitions), became 0.4 to 0.5 (0.8 to 1.0) at p99. |
| Increments read in runs of 65,536 cells | 39 to 23 ns a cell at 40 partitions, 35 to 33 at 8. Chunk p99 from 1.5 ms to 0.5 to 0.7. |

## What failed

- While the four buffers of old lines grow, each new huge page stalls staging for about 5 ms. Small
  pages did not help: p99 of a slice went from 8.3 to 7.0 ms at 8 partitions, probably because the host
  backs them 2 MiB at a time too. That run was also slower in nearly every phase at 8 partitions (29 us
  backward, 10 encoding, 9 staging), the unchanged forward pass included. Writing the buffers while
  loading would cost about 0.7 bytes a connection, which training uses anyway.
- A branch-free binary search for one error at a time was no faster than `lower_bound`. The cost was
  cache misses that did not overlap.
- A software pipeline of prefetches in the update and in the split by shard, and staging in blocks of
  128 changes with the next block prefetched, gained nothing in three runs each.
- Loops with data-dependent store addresses looked slow, as if speculative store bypass were off. A
  microbenchmark showed that it is on.

## Not built

- Sending one gradient for an output weight and its square sum would save about 12 bits a neuron, but
  replicas would then compute new values, which only the owner may do.
- Shards by cell index would need no merge, but would split a neuron's connections among owners.
- Row totals take 16 bytes for each server, each way. Exact work counts need about 12.
- The gradient table still grows in one call, though it now starts at a size estimated from the last
  step. Discarding a staged step is still one call.

## Phases as of dd71d737

```
ninja -C build step_benchmark
build/bin/step_benchmark examples/stand-in.toml --no-avx512 --round-steps 2 --trainers 10 --step-passes 40 --pass-rows 500
```

These steps have 20,000 rows, on 22 + 13 + 5 partitions. A figure is the median of five rounds for one row, summed over one
replica of every partition, on one core of a busy AMD EPYC virtual machine. Times vary by up to 40%. `--threads` sets the
number of threads.

| Phase | Done by | us | Bytes |
|---|---|---|---|
| Forward pass | The router and one replica | 110 | 7,680 |
| Backward pass and gradient sums | The router and one replica | 16.9 | 582 |
| Sort and encode gradients | One replica | 5.2 | 1,264 |
| Merge, update, digest, encode the delta | One replica | 7.8 | 520 |
| Decode and prepare the deltas | Every replica | 5.1 | |
| Cut and read an increment, every second step | Each replica that writes checkpoints | 6.3 | 893 |

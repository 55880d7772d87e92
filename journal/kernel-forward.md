# The forward kernel

## Problem

The first kernel ([engine-layout.md](engine-layout.md)) took 23 to 25 ns a visit at 8 partitions.
The base load on one machine leaves about 7. Three quarters of the time went into a hash table of
exact sums, of which 2% mattered.

All figures below come from a 32-vCPU Zen 5 virtual machine at load averages of 20 to 110, with no
hardware counters. The same binary varied by a factor of 2 between rounds, even in thread CPU time.
Only the comparisons marked "interleaved" resolve differences below 20%.

## Roofline

One thread, two runs. Huge pages were in use (`AnonHugePages` covered the arrays).

| Working set | Latency, ns | Random line with prefetch, ns | Line in runs of 10, ns |
|---|---|---|---|
| 16 MB | 185, 189 | 6.1, 5.4 | 3.7, 3.3 |
| 256 MB | 271, 239 | 8.5, 7.6 | 6.8, 6.0 |
| 2 GB | 372, 379 | 25, 18 | 8.6, 10.8 |
| 8 GB | 368, 403 | 36, 34 | 9.9, 9.2 |

The clock was 2.9 to 3.1 GHz, sequential reads 16 to 18 GB/s, and a gathered or incremented table
element 0.5 to 0.6 ns. A simple loop ran about 7 instructions a nanosecond. The first touch of
memory cost 3 ns a byte. A random line costs four times as much in 8 GB as in 256 MB, which suggests
that the host maps this memory with small pages: the unit of cost is the page walk.

What a stand-in row needs at 8 partitions, summed over them:

| Layer | Sources found | Cursors | Cache lines | Visits | Selected by the filter | Candidates |
|---|---|---|---|---|---|---|
| 1 | 317 | 317 | 740 | 3,340 | 168 | 66 |
| 2 | 430 | 555 | 1,180 | 5,010 | 171 | 83 |
| 3 | 554 | 725 | 1,470 | 6,670 | 523 | 88 |

About 780 connections end at a candidate, and a step changes 100 to 120 parameters a row.

With nothing cached, 1,600 cursors at 35 ns, 1,800 further lines at 7, 1,300 offsets at 8 and 290
neurons at 20 take 85 us, or 5.7 ns a visit. Hot inputs and hubs repeat, so the true floor is lower,
perhaps by half. The aim of 2 to 3 ns at 8 partitions is at or below this machine's floor.

## Changes

Scoring at 8 partitions, in ns a visit unless stated.

| Change | Before | After |
|---|---|---|
| Upper-bound filter over a flat list of cache lines | 24.4, 27.1 | 13.8, 16.6 |
| Records built in place; prefetches that survive compilation | 15.2 to 20.3 | 12.6 to 20.2 |
| Cells prefetched in a loop of their own (interleaved) | 15.6, 16.9, 18.5 | 12.8, 13.5, 14.9 |
| Offsets prefetched likewise (interleaved) | 12.8, 13.5, 14.9 | 12.0, 12.6, 14.0 |
| Fixed-width activations (share of the profile, with the sort by row) | 7.7% | 4.6% |
| Offsets by id, cheaper rounding, and the sort by row without a memory dependency (together) | 7.3 to 12.3 | 6.8 to 10.9 |

Fixed-width activations add 1.5% to the payload bytes at 8 partitions. Offsets by id add 0.08 bytes a
connection there. The branch-free row decoder was not timed by itself; it is 2% of a server's
profile at 40 partitions.

Other shapes, on 4 million neurons, before the last row of that table. Both binaries ran at the same
time, for three rounds.

| Shape | Score before | Score after | Train before | Train after |
|---|---|---|---|---|
| Wide, 8 partitions | 25.6 to 28.7 | 8.8 to 12.6 | 34.3 to 41.6 | 17.0 to 18.8 |
| 32 dense neurons, 4 partitions | 17.4 to 21.3 | 8.2 to 8.9 | 27.6 to 35.9 | 16.5 to 18.0 |
| Scoring passes of one row, 8 partitions | 25.0 to 31.8 | 13.8 to 14.8 | | |

All changes together on the stand-in network, with both binaries running at the same time (load
average about 50, steps of 4,000 rows, scoring passes of 100):

| Partitions | Score before | Score after | Train before | Train after |
|---|---|---|---|---|
| 1 | 11.0, 12.3, 10.8 | 3.4, 3.5, 3.3 | 15.9, 16.2, 15.6 | 5.9, 6.2, 5.9 |
| 8 | 21.6, 22.8, 23.4 | 6.3, 7.1, 6.9 | 28.0, 29.7, 31.6 | 11.5, 9.5, 10.0 |
| 40 | 36.7, 25.2, 34.5 | 15.6, 21.8, 22.8 | 46.4, 34.0, 39.6 | 17.8, 23.6, 26.5 |

The aims (2 to 3 ns at 1 to 8 partitions, 5 to 8 at 40) were missed.

## Surprises and failures

- **Spreading prefetches through the computation made things worse.** The guess was that it would
  overlap misses with work. Adding prefetches to more loops, removing them, tripling their distance
  and quadrupling the group all stayed within 2% (interleaved). One tight loop for each group gained
  20%. The likely cause: a prefetch that misses the TLB holds its place in the reorder buffer, so
  only a dense run of them keeps several page walks in flight.
- Prefetching only each cursor's first line, or into the second-level cache, was within 3% of
  prefetching every line into the first.
- **Prefetches went missing.** Neuron cells stalled for 60 ns each although a helper function
  prefetched them. The stall ended once that function had an empty `asm` statement: g++ may treat a
  function that only prefetches as having no effect.
- **Temporaries defeated store forwarding.** `*end = {a, b, c}` was compiled as narrow stores and one
  wide load, and took about 40% of the function that opens cursors.
- The first estimate of the filter's cost was 2 ns a visit. It assumed twice the instruction rate
  that this machine gave.

## Threads

A call of the pool woke every worker and waited for each, also for those that found no task, and a
stage of 100 rows has only a few hundred microseconds of work. Now a call ends without the late
workers, and a worker polls for 50 us before it sleeps. The machine had no idle core, so the gain is
unmeasured: at a load average of 100, four threads were slower than one both before (19 to 22 against
14 to 16) and after (5.3 to 9.3 against 4.1 to 5.8). Decoding and gradient sums remain serial.

## Not tried then

[kernel-tiles.md](kernel-tiles.md) continues from here.

- A cursor with skip connections reads its line again in the next layer: 300 of the 1,600 page walks.
- At 40 partitions a server's profile is flat: decoding activations 15% (before the last change to
  it), source lookups 18%, the filter 17%, and prefetching cells 9%. Each server handles every
  activation, although only about a third have a connection into it. Sending each only where it is
  needed would cut these and the network bytes.
- Counts in bit planes could replace the bitmap and the offsets at 40 partitions, and save about 0.6
  bytes a connection.

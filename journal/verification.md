# Verifying a run from its clients' records

## Problem

A five-minute run at the base load has 12 million training rows and 7.5 million scores, each of about 12,000
connection visits. All of them must be recomputed on one machine, by code that is independent of the engine, also
for networks whose connections do not fit in that machine's memory.

## Decisions

**Steps come from acknowledgements, never from the training log.** Replaying the log would show only that the
cluster agrees with itself: a batch that was acknowledged and never logged would go unnoticed. The cost is that one
unresolved batch or one missing history makes the rest of the run uncheckable. `applied_rows` tells these cases
apart from wrong arithmetic, so it is a check of its own.

**Two timestamps for each score group are enough.** Version order and freshness both compare a reply time with a
later send time. The earliest reply and the latest request of a group are the strictest pair, so keeping only those
misses no violation.

**Connections are a write-back cache.** The options:

| Option | Memory | Cost |
|---|---|---|
| Keep every neuron's connections once modified | Tends to the whole network: most active neurons have a modified connection | None |
| Keep a table of modified weights, written on every update | 8 bytes or more for each modified weight, always | A second lookup for each update |
| Update in place, and compare with the generator on eviction (chosen) | 8 bytes for each modified weight of an evicted neuron | One more generation for each eviction of a modified neuron; nothing while the cache has room |

Only the chosen option was built; the table is reasoning, not measurement. Eviction is round-robin over neuron ids,
so that reads write no shared state.

**A rejected batch restarts the step's evaluation.** Tagging each gradient term with its batch would avoid the second
pass, but would enlarge every term for a case that is rare.

## Making the reference faster

Stand-in network, `reference_throughput`, single runs on a shared machine whose load varied widely. Rates are rows a
second on 8 threads, in the last round. Every variant that ran the same steps gave the same digest.

| Variant | Trained | Scored | Note |
|---|---|---|---|
| Linear-probing table of sums | 15,800 | 22,000 | First round, so with a cold cache. A quarter of the summing time was a stall on reading connections |
| The same, with the prefetch function inlined | 25,900 | 38,000 | g++ 12 had removed the calls of a function that only prefetched. The stall fell from 25% to 3% |
| Slots that index a dense array of entries | 22,400 | 32,300 | No gain; dropped |
| Huge pages through `glibc.malloc.hugetlb=1` | 17,600 | 28,700 | Lost in the noise; dropped |

The table was bound by cache misses, and about 98% of its entries never became active. The kept design first adds
only the positive terms into buckets without keys, which bounds each target's sum from above, and then sums exactly,
in an ordinary hash map, only where the bound exceeds the threshold. Run at the same time on 3 threads each, it took
169 s of CPU time against 223 s for the inlined-prefetch variant, both including about 35 s for the digest. It also
removed the custom table.

At about 2,300 trained or 3,900 scored rows a second on each thread, a five-minute run at the base load would take
about 4 minutes on 32 threads, if the replay scales linearly. That has not been measured.

## A release must verify its own histories

A history made by one build failed in another, because default rates had changed in between while the model file had
not. The initial digest matched and the first step differed. The history now records the network's fingerprint,
which turns this into a clear error.

## A second round of speed work

Runs of 48 million training rows and 30 million scores, and larger ones, had to be verified repeatedly. The profile
without the generator: summing 27%, reading records and connections 15%, the backward pass 8%, updates and hash maps 11%.
The serial parts between steps were about 0.1% of the CPU time, and regenerating traffic about 3%, so both stayed.

Each variant adds to the one above. CPU microseconds a row in the second round of `reference_throughput` on the stand-in
network, 5 threads, three alternating runs. The machine's load average was 45 to 70, and the second run of some variants
met a quieter moment. All gave the same checksum of scores.

| Variant | Trained | Scored | Own gain, from the medians |
|---|---|---|---|
| Start | 236, 218, 235 | 148, 138, 145 | |
| Records and connections in huge pages, evicted by segment | 222, 171, 216 | 147, 115, 143 | 8% and 1%, near the noise. It also removed a hash map entry and an allocation for each evicted neuron |
| Float bounds, selection without branches, a table of sums, and a backward pass over the selected terms only | 139, 124, 150 | 101, 94, 104 | 36% and 29% |
| Updates through that table, with prefetching | 144, 124, 151 | 112, 101, 118 | Scoring code is the same, so that difference is noise. Training's extra cost over scoring fell from 38 to 32 |
| Vector filter over flat arrays, prefetching 8 sources ahead | 121, 84, 120 | 84, 58, 82 | 17% and 27% |
| Four rows in a task | 121, 113, 116 | 83, 82, 77 | None at 5 threads. Kept for the contended counter at 32, which was not measured |

That round still generates connections, at the same cost in all variants. With the rows' connections already cached, as
in most of a long replay, three alternating runs gave 254, 240, 225 against 80, 84, 95 for training (2.9 times) and
141, 132, 131 against 53, 56, 57 for scoring (2.4 times). The aim was 3 times.

What failed, in CPU microseconds for a scored row with cached connections, single runs:

- **One pass that links each bucket's terms in a list:** 120 against 75. It had five short loops for each source, and
  prefetched a record in the middle of the loop. Here a lone prefetch stalls for about 50 ns, presumably on the TLB miss,
  whereas consecutive ones overlap.
- **Other bucket counts** (2, 1, 1/2 and 1/4 for each term): 83, 85, 89, 98. A table in L1 does not pay for the extra terms.
- **A vector gather for the bounds:** no faster than scalar loads, 58 against 57.
- **A table of sums that branches on new keys:** a larger share of the profile, 33% against 23% for the layer's activation.
- **The guess that cache misses dominate.** Repeating one row, so that nothing misses, still took 65 of 83. The scalar
  loops were bound by instructions, hence the vector filter. It now takes about 37 of 55.

The filter is the one part of the reference that is not plain scalar code. It can only omit terms, a test compares it
with exact sums on every instruction set, and the dense float64 model checks the whole.

**Sampling versions** (`--sample-scores`) is off by default. Training cannot be sampled, since each version depends on all
earlier steps, so at the benchmark's mix it saves at most about 30%, by the figures above.

**A larger network.** On 200 million neurons, 600,000 training rows and 375,000 scores took 464 CPU seconds, about half of
them for the first digest, and 15.4 GB with a 6 GiB cache. With a 2 GiB cache, evicted weights took 64 MiB after 1.44
million training rows.

## A third round: several hundred million rows

Five-minute runs at four times the base load, back to back on one cluster, have 78 million rows each. The aim was a
replay several times faster. **It was missed:** all changes together give 1.15 times (99 against 87 CPU microseconds a
row, both programs running at once on 3 threads each, one run). The profile was already flat, and about 30% of it is
waiting for memory. `reference_throughput` now measures the whole replay, in steps of 40,000 rows; its earlier steps of
4,000 had hidden the cost of the updates.

Variants of the forward pass were compared within one process, by drawing one at random for each row. That resolves 1%
on a machine whose speed varies by 30%.

| Change | Own gain | Kept |
|---|---|---|
| One gradient shard for each 128 rows, so that its table fits the second-level cache | Updates from 17% to 5% of the profile, but writing the terms from 8% to 13% | Yes |
| Terms appended to one buffer, and moved to the shards in bulk | Writing the terms from 13% to 12% | Yes |
| Four buckets of one byte for each term, instead of one of four bytes | 4% of the forward pass | Yes |
| The first line of each list prefetched in a loop of its own | 8% of the forward pass, against no such prefetch | Yes |
| Losses and score checksums in parallel | Not measured | Yes |
| A write prefetch for each gradient term | Backward pass 12% slower | No |
| All lines of a layer prefetched into the second-level cache | None | No |
| Prefetching 1,024 connections of a list instead of 256 | None | No |
| A queue of addresses, and two prefetches for each chunk | 5% of the forward pass; 16% slower with the second-level hint | No: too much code for a reference |

What does shorten the wait is `--follow`. Each run is replayed once, while the next one runs, so the wait after the last
run is that for one run. A snapshot file would do the same, but would need a format and several gigabytes. The log loss
is now compared for each run: every seed has its own labelling rule, and the last quarter of all rows said nothing about
the earlier runs.

## Overload made histories unverifiable

Twenty load processes sent 4 and 12 times the base load for 20 s to a small cluster on the same six busy cores. A third
run killed all nodes in its middle.

| Load generator | Unresolved batches in the three runs | Bytes of a run's histories |
|---|---|---|
| After the drain timeout, resends only batches of unknown outcome, for one more timeout | 3,126; 76,320; 0 | 1.4 to 1.6 MB |
| A window of 16 requests after a timeout, no deadline while acknowledgements arrive, and no unused times for failed attempts | 0; 0; 0 | 0.64 to 0.87 MB |

The first version was a congestion collapse. After 5 s of silence a client dropped its connection and sent its whole
backlog again, so each timeout made more batches unknown. The sizes extrapolate to 10 to 13 MB for five minutes. A
cluster that answers all of that load was not available for this test.

## The full network within 32 GB

The histories of the full network's first run, with 9.2 million rows, took 111 GB: a record of 32 bytes for each of 2 billion neurons, and again for each input of the logistic regression.
Rows use a small share of them.

| Option | Outcome |
|---|---|
| An index of 4 bytes for each neuron, and compact records | Not built: 13 GB of indices, and a second cache miss for each neuron. |
| A hash table of the used neurons' records, in 64 segments | **Chosen.** It took 24.3 GB with a cache of 16 GiB, and 1,310 CPU s without the first digest. The default cache is now 12 GiB. |
| That table for every network | On the stand-in, the profile suggested about 12% more time, for the branches of probing. So a network whose records fit a quarter of the cache gets a slot for each neuron, through another hash multiplier. One run side by side then gave 97 us a row against 94 before. |

With the defaults, those histories then passed in 20.3 GB and 4,860 CPU s. The [run with two replicas](full-network-with-two-replicas.md), with 21 million rows, took 25.7 GB and 6,520 CPU s.

Threads insert during a step, and hold pointers to records. So a full table starts a second array, and the arrays are merged between steps.

**The replay is no faster.** On four threads it keeps 86% to 93% of the cores busy, at 95 to 140 us a row, and its profile is as flat as in the third round. The first digest takes 21 ns for each connection, or 3,300 CPU s at full size.
Generating blocks of 32 sources took 14 ns instead of 19, which did not justify another method of `Network`. The initial biases are now read by all threads.

## Speed of the reference

`build/bin/reference_throughput MODEL THREAD_COUNT CACHE_MIB ROUND_COUNT` replays a synthetic history, in steps of 40,000
training rows and 25,000 scores. The figures include regenerating the rows and the logistic regression. Each run had
the default cache, on an AMD EPYC virtual machine that was busy with other work.

| Network | Threads | Rows measured | CPU microseconds for a row |
|---|---|---|---|
| `examples/stand-in.toml` | 5 | 1.3 to 2.6 million, in three runs | 80 to 91 |
| `examples/large.toml` | 6 | 2.6 to 5.2 million | 86 to 101 |

The first digest reads the whole network, which takes about 30 CPU seconds for each 1.5 billion connections.

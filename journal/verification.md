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
not. The initial digest matched and the first step differed. Recording the network's fingerprint in the history would
turn this into a clear error.

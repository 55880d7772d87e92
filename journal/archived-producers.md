# Producers that do not run out

## Problem

Each file of `neurocut train` is a producer, and the ledger took 100,000. One file a minute reached that in 69 days,
and ten years need 5.3 million. The ledger was copied on the event loop, written on the log's disk queue and sent as
one message, all in time proportional to its size: 6.6 MB and 60 ms at 100,000 producers.

## Options

Only the chosen option was built. The figures of the others are extrapolated.

| Option | Result |
|---|---|
| A higher limit | About 240 MB and a pause of 3 s with every stored snapshot. |
| Expire old producers | An old file is learned again, and nothing can say so. |
| A Bloom filter of old ids | A false positive reports new rows as applied. |
| One producer for all files | Something must still map content to sequences, and that is the same table. |
| Mutable hash shards, written when dirty | One lookup for each id, but an export needs all shards at one version, and so a lease on a controller. |
| Sorted runs in which newer entries hide older ones | Producers that take turns are archived again and again, so the runs need compaction. |
| Immutable pages, with each producer in at most one (chosen) | No compaction and no lease: any controller can send a page later. A producer that returns stays resident, which needs its own limit. |

The first plan named pages by their position. But controllers load a format 1 ledger at different versions, and so can
fill the same page with different content. Pages are therefore named by their hash.

## Ten years

`build/bin/producer_growth` applies 5,308,415 files of three batches, and then checks every id and as many unused ones.
One run, on a machine with twice as many busy threads as cores, as for the 60 ms above:

| Cost | Result |
|---|---|
| Peak memory while growing | 279 MiB |
| Largest snapshot, built at most once for each checkpoint | 4.3 MB in 28 ms; half of the bytes are receipts |
| Filling a page of 768 KiB, every 11 days | 9 ms, at most 14 ms |
| All 322 pages with the snapshot, on disk or in an export | 258 MB, restored from memory in 0.3 s. A transfer sends 3 MiB in each reply. |
| Lookup of an archived id; of an unused id | 10 us; 17 us. A resident id visits no page. |

Loading holds the pages twice for a moment, and up to three times in a cluster that started from an export.

## Limits within a step

Each batch was checked against the committed ledger alone, so one step could reach 102,000 producers or 6,501 ranges.
Simulating the step's ranges exactly is not enough: a batch that the work limit rejects later leaves a gap. So every
batch that is not adjacent to a committed range counts as a new one, and if only that bound exceeds a limit, the batch
waits for the next step instead of being refused.

# Range images

## Problem

A checkpoint was a chain: one full file with everything that had ever changed, and up to 360 increments. A partition of 2 billion connections, half of them changed, has a
full file of 5 GB. Writing it pins one version for two minutes, and that writer completes no other checkpoint meanwhile. A restart read its files one chunk for each round trip through
the event loop, and restored them on one thread. An empty server did the same from a single peer.

## Options

| Option | Outcome |
|---|---|
| Images at their own versions, a synced [delta log](delta-log.md), and manifests that name both | Not built. It saves the increments, about 0.5 MB/s. But a delta is a difference of bits, so every reader needs the engine and a filter by range, and a neuron's record straddles ranges. Rollbacks and remote copies need values. Steps apply at 20 to 50 MB/s, so an hour of log, 1.8 GB, would take most of a restart's minute. |
| Each increment also holds the image of one range, in rotation | **Chosen.** Values are idempotent, so order is the only rule. Every reader is unchanged, and the files of the releases are a special case: no image, or an image of everything. |
| A manifest that lists the files | Not built. The headers already imply the list. A stored one would be wrong after a parent is rewritten with another range, which `ImageCoverage` handles. |
| Merge files on the disk thread | Not built. It reads what memory already has, and makes old checkpoints depend on new code that no scrub covers. |

An image has half as many cells as the last increment, and between 1/360 and a quarter of the partition. So a young model writes 1.5 times its increments, as the chains did on average, and
an aged one rotates in an hour. The count comes from the bitmap of changed cells. A fixed share of the cells was rejected, because the neurons' cells are dense and come last.

## Transfers

`StateFetcher` reads ahead of the restore, by at most 16 MiB. A reply from a disk has up to 4 MiB of chunks, and a state in memory is divided into 64 ranges, for two readers on each of three peers.
All ranges are of one version. Ranges at different versions would pin nothing, but need the filter of the first option. `RestoreStateChunks` decodes and writes with all threads.

## Results

`bench/partition/aged_partition.py`, on four cores that three replicas, the other nodes and the load shared, at a load average of 30 to 80. Seconds until the server is in the view; each number is one run.

| Connections, threads | Restart, before | After | Empty disk, before | After |
|---|---|---|---|---|
| 96 million, 1 | 6.3, 5.1, 5.6 | 5.3, 5.1, 4.9 | 6.0, 5.6, 5.5 | 4.0, 5.0, 5.2 |
| 258 million, 1 | 16.4 | 15.6 | 15.9 | **16.9**, 15.1 |
| 258 million, 4 | 8.7 | 6.1 | 10.7 | 6.4 |

With one thread the gain is within the noise, and the 7.5 to 10.9 s of [delta-log.md](delta-log.md) did not recur even before the change. A profile of 258 million shows why: of 15 s, 7 generate the
initial network, 3 compute two digests, and only 2 restore cells. The change removes the parts that further cores could not shorten. Its parts were not timed separately.

A server wrote 2.1 to 2.9 MB/s at 96 million, against 2.1 to 2.3 in intervals without a full file. These runs start from a full file and end before a rotation does. Later, a restart also reads the rotation's increments: 2 GB beside 5 GB at full size, but
twice the images' size in a partition of under about 400 million connections.

## Not achieved: 48 hourly snapshots of an aged partition

A snapshot keeps the files of one rotation, about 7 GB at 2 billion connections, and hourly ones share none. The default budget, about 58 GB there, holds eight.
These designs were examined, by arithmetic only. An hour changes about 0.9 GB of cells, from the growth of a young full-size partition's files.

| Design | Size of 48 | Obstacle |
|---|---|---|
| A rotation of 8 hours, whose files the snapshots share | 125 GB | A restart reads 20 GB. |
| Each snapshot as the difference from the previous one | About 60 GB | A rollback by one hour reads all 48, and exceeds its memory limit on the oldest values. One bad sector costs that server every snapshot. |
| Each as the difference from the next one | About 55 GB | The best. It needs a marker for a cell at its initial value, a merge of 360 files to serve or copy one, and a copier that sends differences. |

## What went wrong

- The first test of several sources saw one. Just after an absence the plan lists only one peer, and a small model loads before the others report their links.
- With ranges of at least 1,024 cells, no random simulation would have used a second source. There is no minimum now.

# The delta log

## Problem

Deltas were kept in memory for 3 s. A server that was away for longer copied everything that training had ever changed, recomputed its digest, and
then wrote a full checkpoint, because the coordinator's retention had deleted its chain. Each of those grows with the model's age.

`bench/partition/aged_partition.py` shows that without months of training. The costs depend only on which cells are marked as changed, so it adds the
initial values of half the connections to a stopped cluster's checkpoints. The digest stays valid, and the product needs no hook.

## Design

The format and the rules are in [disk-formats.md](../docs/disk-formats.md#the-delta-log). Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Is a checkpoint a full file and a log position? | No. Increments stay, and the log only saves time. | It would halve the writes. But snapshots, rollbacks and remote copies need values, not differences, so both forms would remain until there are images of ranges. |
| Syncing | None. Checksums and state ids show what a power loss has removed. | A sync for each file. Nothing needs it yet, and servers may share a disk with etcd. A manifest that names a log position will need one. |
| The index | File names. A read parses one file of 1 MiB, and a start only the last. | An offset for each step. A start would read the whole log. |
| The bound | Bytes: a quarter of the partition, where applying deltas costs about as much as a transfer | Back to the oldest needed checkpoint. That is 20 s for a small partition, which misses a pause of a minute, and has no bound while no checkpoint completes. |
| Damage | Drop that file and the earlier ones. The reader asks the next peer. | Copy the file from a peer. It would only serve a reader that can ask that peer itself. |
| A restarted server's files | Ask a peer for the step after them first | Load them at once. If no log connects, or they are of an abandoned history, a minute is wasted. |
| Waiting steps | Copies, at most 64 MiB | Handles into the undo log. A hung disk would pin old values. |

A server now keeps its newest checkpoint while it is away, and extends that chain afterward, also after a recovery. A full file gets one increment
for each 2 MiB, from 30 to 360, so an aged partition writes one about every 45 minutes instead of every 4.

## Results

Three replicas with one thread each, on four cores of a machine with a load average of 30 to 60. At 1,000 rows a second the log took about 1.1 MB/s, twice
what one of 40 partitions gets at the base load. "After" includes [pacing](checkpoint-pacing.md), and other changes of the same hours. Each number is one run, in seconds.

| | 31 million connections, before | After | 93 million, before | After |
|---|---|---|---|---|
| In the view after a pause of 60 s | 1.9 | 1.7 | 5.1, 3.7 | 3.5, 2.3 |
| After a restart with its disk | 3.0 | 2.4 | 7.8, 5.7 | **10.9, 7.5** |
| From an empty disk | 2.3 | 3.2 | 8.3, 5.3 | 6.9, 6.8 |
| Healthy from an empty disk | 4.6 | **11.0** | 14.8, 11.1 | **18.4, 18.0** |
| Greatest age of the newest checkpoint in 330 s | 12.2 | **18.9** | 16.5 | 12.9 |
| A server's writes in those 330 s, MB/s | 1.1 | **2.3** | 2.2 | 2.2 |

The first "after" run of 93 million shared its cores with a simulation at idle priority.

- A pause now costs its deltas, at 20 to 50 MB/s on one thread. A profile shows the engine's step writer, not the log. These sizes are too small to show much of the gain.
- A restart is no faster. On one machine a peer's memory is as near as the own disk, and the deltas since the checkpoint come on top. It spares the peer and the next full file.
- Pacing makes a full file of 75 MB take about 6 s, which delays health and ages the checkpoint.

**Extrapolated, not measured,** to 2 billion connections: a pause took 80 to 110 s, and should stay at a few seconds. Loading 240 MB of checkpoint with its digest took 2.7 s,
mostly on the node's thread, so a restart would take about 75 s, and an empty disk about two minutes.

## What went wrong

- The first test passed without any catching up. A server that woke still took itself to be in the view, and `is_following` had another meaning there, so the
  coordinator added it after 13 ms, 10 s behind. The two meanings now have two fields, and the tests check the replica's version.
- A reader gave up after as many refusals as it had sources. Just after a pause the plan may list only one, since the other peers still report silent links.
  It now remembers who refused, and waits one link timeout for the rest.
- The file size did not follow the limit from the free space, so one file exceeded that limit.

[Range images](range-images.md) have since replaced the full files, and made restarts faster.

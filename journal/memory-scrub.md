# Memory scrub

## Problem

Replicas added up the digest changes that owners sent, and never hashed their memory. After a test overwrote the output
weights of a running server, the cluster stayed healthy and did not return to the right model. Reading showed three
further effects:

- A delta is a difference of bit patterns. One from a corrupt owner gives every other replica a third value, and its digest
  change matches no replica. A scrub alone would then discard the whole group.
- Both retained checkpoints are 20 s old at most, so both would hold the corrupt value before a scan of a large partition ends.
  A server also retried its own wrong copy for ever.
- A replay of a step that had read corrupt memory halted the coordinator, at every later recovery.

## Options

| Option | Outcome |
|---|---|
| Scan the whole partition at one pinned version | Not built: it retains every step for the 25 minutes of a scan. |
| A linear checksum for each block, updated from the differences | Not built. It would run at memory bandwidth, but cannot see a committed digest that matches no memory, which makes every copy fail its check. It is the next step if detection must be faster. |
| A digest for each range of 2^22 cells, with the changes sent by the owners | Chosen. A range pins its version for 2 s. A delta grows by 16 bytes for each range, 12 KB at 25 GB. |
| Send values instead of differences | Not built: larger deltas, and a corrupt owner's value would still spread. A hash of the overwritten cells stops the step instead. |
| Complete a checkpoint only after a scan | Not built: every ordinary recovery would replay 25 minutes more. Only the fallback waits. |
| Recompute the log whenever a trainer was corrupt | Not built: it stops a cluster that has intact replicas, to remove a few wrong gradients. |

## Measurements

All on a 32-core machine at a load average of 35 to 50. `model_load` times a scan without pauses.

| Partition | CPU time of a scan | Slices |
|---|---|---|
| 1 of 40 of the stand-in, 38 million connections, filling in each source's cells in a loop | 0.52 s | |
| The same, marking each source's first cell and taking a running maximum | 0.28 s | |
| 1 of 5 of the large network, 3.1 billion connections | 23.8 s | 98,794 of 241 us |

Loading uses the same code, and its digest fell from 0.37 to 0.21 s on the first partition.

An idle server with a network of a million neurons used 2.69%, 2.65% and 2.42% of a core in three windows of 15 s. One without
the scrub, beside it, used 0.24%. [neuron-records.md](neuron-records.md) measures the hashes of overwritten cells.

## Wrong guesses

- A slice every 10 ms should have cost 2.4% of a core. A real server spent 3.3% to 3.6%, presumably because each slice starts
  with cold caches. The interval is 15 ms.
- A replica first declined a step whose delta gave a value out of range. With five replicas, several intact servers declined, the
  coordinator blamed the batches, and 316 to 1,014 requests got 503 in a simulated run. Staging now writes every cell before it
  fails, so that the hashes can tell a corrupt replica from a bad step.
- The states of a diverged replay first had plain random ids, which the history check took for lost commits. They are now marked.
- Hashing only the cells that change missed a square sum so large that a step left it the same, while it made the weight NaN.
  A delta now names the square sum of every changed output weight.

## Many servers on one host

A fixed share of a core for each server made the scrub [the largest item](transport.md) on a crowded machine. Now more than 24 servers of a host divide the pace of 24.
96 idle servers with 500,000 neurons in 16 partitions took 1.75 and 1.86 cores before, and 0.73 and 0.70 after, in alternating runs.

The price is a later detection of what the line checksums miss, and an older fallback, by the same factor. Scans that an export or a rollback awaits stay unpaced.
A pace from the core count would suit small hosts better, but would make the protocol read the machine. A scan of only the checksums would be far faster, but finds nothing that a read would not.

## The rules and costs as of dd71d737

Each cache line of a replica's cells and indices, or each half of one, has a CRC-32C **checksum**, which passes, steps, checkpoints and exports verify when they read the line. It detects
every error of up to five bits or within 32 adjacent bits. It misses about one in two billion others, such as a zeroed line or one from another address.
The checksum of a line of cells also covers a 16-bit write count that is kept elsewhere, so it detects up to 65,535 [lost writes](lost-line-writes.md) of the whole line. Each old value in the undo log has a checksum that detects three bits, and a layer's
few bias bounds have checks that detect one. After a mismatch the server declines the request, and another replica computes it.

Each server also **scrubs** its replica while steps commit. A scan compares the indices with their hashes from the time
of loading, and recomputes the digest of each 32 MiB range of cells, keys included. A server that finds a difference in either way
logs `found a memory error`, counts it in `neurocut_server_corruptions_total`, stops answering and leaves the view.

It then **repairs** the replica in place, while its peers go on scoring and training. It replaces up to 4,096 lines that fail their checksums with a peer's, corrects single
flipped bits in the indices, and compares every range with its committed digest. A match proves that no step has used a wrong value, and the server returns with the missing deltas.
A server that is about 3 s behind, as after a pause, has a version that no peer holds. It corrects one flipped bit in each line, and [fails](../docs/known-issues.md#service-stops-or-a-resource-fills-up) on more.
After a failed repair, or without a peer, it logs `discarding a corrupt replica`, loads the network again and returns like a new server. After a second error it stays `lagging` until it is restarted, unless
its group has no other server: check its hardware.

| Partition | A scan, and so the longest time to detection | Cost |
|---|---|---|
| Up to 15 MB | 1 s | Proportional to the size |
| 350 MB | 19 s | About 1.2% of one core |
| 25 GB | 25 minutes | The same pace |

More than 24 servers on one host divide the pace of 24, so with 96 each scan takes four times as long.
An error that the checksums miss can give wrong scores until then. A server that has trained since its last scan completes one without pacing
before a state transfer or a checkpoint overwrites its memory.

### If the replica has trained meanwhile

| Case | Result |
|---|---|
| A step changes the corrupt cell, and the group has another server in the view | Each delta carries a hash of the cells that it overwrites, and a step needs two replicas that agree. The group scrubs that range at once. If the corrupt server has trained in that step, the step is repeated without it. |
| The repair fails, and the server has computed a training pass since its last clean scan | Some rows may have had wrong gradients, if the checksums missed the error. All servers return to the [fallback](../docs/failures.md#copies) and replay the log, and **scores are refused meanwhile**. |
| The server was alone, or a corrupt neuron id or index has entered the committed digest | The group loses its state, and the cluster [recovers](../docs/protocol.md#checkpoints-and-recovery). Until detection, a batch that changes an out-of-range value gets 503. |

### Copies

A server recomputes the digest of every snapshot or checkpoint that it loads, and tries another source if it is wrong.
A server that stores such a copy stops offering it. A server writes the newest checkpoint again unless its present memory wrote that file or was loaded from it,
and its remote replicas have the same file. A replay writes each snapshot that it passes again.
If a writer ends before its scan, its copy of a snapshot is replaced by a scrubbed one. Without any, the snapshot stays `unscrubbed`.
A rollback to it is still safe: one that reads a wrong copy uses another, and has the wrong one replaced.

The cluster keeps two checkpoints: the newest, and an older **fallback**. A checkpoint becomes the fallback only when a
writer of each partition has completed a scan since writing or loading it, and every server that has trained one since its version. The fallback is therefore up to two scans and two checkpoint
intervals old, and **controllers need disk space for that much training log**: about 50 minutes with 25 GB partitions.

A corrupt key or index can also crash a server, which then restarts as usual.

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

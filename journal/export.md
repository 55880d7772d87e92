# Export and resizing

## Problem

An export must hold one committed version and exactly the batches in it, while training goes on.
Servers keep a version for 3 s, and a controller has its ledger at the newest version only.

## Options

Only the chosen ones were built and measured.

| Question | Rejected | Chosen |
|---|---|---|
| Source of the parameters | Checkpoints hold only changed cells, by partition-local index, so the client would have to rebuild each partition's structure. | Servers translate a range of cells to neuron ids. Chunks are the same on every replica, so they can be pipelined and resent anywhere. |
| Version | A version read first would need the ledger at an earlier version. | A controller returns its ledger with the matching record. |
| Who names the state | The client: naming a staged state promotes it, so a request could commit an attempt. | The gateway, from the record. Clients hold only an export id. |
| Applied batches | Ranges in `model.toml` lose the receipts, and with them 409 and `applied_version`. | A file of its own, whose hash is part of the model's fingerprint. |
| Resizing | Translating checkpoints and the log in place needs a second recovery path. | Recover, export, build the new configuration beside the old one, and commit with one rename. |

## Measurements

One busy 32-core machine, single runs.

- Resizing 19.4 million connections from 2 to 3 partitions took 8.1 s until scores were served.
- Three steps of 32 rows on 5,032 neurons and 4 partitions differed from PyTorch 2.13 in float64 by at
  most 2.4e-7 in any weight or bias, where the largest changes were about 0.3.

## Export under load

The first version missed no score under 300 scores and 1,000 training rows a second. With the
whole cluster on two cores (155 million connections, 750 scores and 1,200 rows a second; the setting of docs/export.md) it did:

| Version | Time | CPU of the command | Missed scores |
|---|---|---|---|
| One thread, which sorts parts and merges them again to find duplicates | 25 s | 17 s | 5.6% |
| Four threads, parts from one partition each, and the digest as the check for duplicates | 16 s | 10 s | 30% |
| Also, a busy server answers one read in 4 ms (three runs) | 13 to 20 s | 9 to 10 s | 1.9% to 2.9% |
| Also, a limit of 16 MB/s | 126 s | 9 s | 6.4% |

A server used to answer every waiting read between two slices of 0.3 ms, so reads had priority over scores.

The rate limit was expected to remove the remaining misses. It lowered the median second's p99 from 43 to 26 ms, but the
run had a burst of refusals, whose cause was not found on the shared machine.

The limit on retained changes was the size of the partition. `init` leaves only 30% of slack, so a long export could
have run every replica out of memory at once. It is now a quarter.

## Open

A lease keeps every step since the exported version. That took 4 to 6 KB for each trained row with steps of about
100 rows. Each chunk is looked up in every one of those steps: `ReadValues` had 23 samples in 8 s at the start of the
slow export, and 207 after 100 s. The servers' cost of an export is thus quadratic in its duration.

Merging old steps into one set of old values for each chunk would bound both. It has not been built.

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

- Export under 300 scores and 1,000 training rows a second: 19.4 million connections in 1.8 s and
  113 MiB; 193 million in 14.1 s and 140 MiB. During the larger one, the p99 of scores was at most
  17 ms in each second, against 5 to 11 ms afterwards.
- Resizing 19.4 million connections from 2 to 3 partitions took 8.1 s until scores were served.
- Three steps of 32 rows on 5,032 neurons and 4 partitions differed from PyTorch 2.10 in float64 by at
  most 2.4e-7 in any weight or bias, where the largest changes were about 0.3.

## Open

One client reads the partitions in turn, at about 160 MiB/s including the final check. A network of
many billions of connections under full training load would reach the servers' limit on retained
changes first. Parallel readers, or servers that write their own parts, would remove that limit.

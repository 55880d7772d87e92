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
whole cluster on two cores (155 million connections, 750 scores and 1,200 rows a second) it did:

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

## Keeping the exported version

A lease first kept every step since the exported version. That took 4 to 6 KB for each trained row with steps of about
100 rows. Each chunk was looked up in every one of those steps: reading values had 23 samples in 8 s at the start of a
slow export, and 207 after 100 s. The servers' cost was thus quadratic in the duration. On the stand-in, at only 1,200
rows a second on two cores, an export limited to 60 MB/s took 363 s and 1,967 MB, and 20% of scores missed.

| Option | Verdict |
|---|---|
| Copy a chunk when a step first changes it | Not built. Changes are scattered, so a few steps would copy every chunk. |
| One sorted list of old values | Not built. Each merge would cost the size of the list, not of the step. |
| A vector of old values for each chunk | Not built. Ending a lease would free up to 262,144 allocations in one slice. |
| A bitmap of saved cells, and a linked list of segments for each block, in one array | Chosen. Merging is about 1% of a server's samples, at 155 million connections and on the stand-in. |
| Also forget the chunks that were read | Not built. Every replica would have to learn which replies the command has received. |

## Exports near capacity

155 million connections, 2 partitions and 1 replica, 3,750 scores and 6,000 rows a second, with everything on 4 cores.
A server is 88% busy before the export. Each row adds to the one above. Other work on the machine varied, and the later
builds also had unrelated engine changes.

| Version | Runs | Time | Servers' added memory | Misses in the worst 10 s | Acknowledgement p99 in the worst second |
|---|---|---|---|---|---|
| Every step retained | 3 | 17 to 19 s | 219 to 240 MB | 2.7% to 6.6% | 6.4 s, 10 s; 34 s in a run that was overloaded beforehand |
| Undo table | 2 | 16 s | 30 MB | 2.3%, 2.9% | 2.1 s, 6.2 s |
| Raw cells, and a busy server answers once in 10 ms | 1 | 13 s | | 3.7% | 0.9 s |
| The final check on a quarter of the cores | 4 | 19 to 28 s | 57 to 74 MB | 0, 0, 0, 0.3% | 0.6 to 2.2 s |
| Pauses during a training backlog | 1 | 30 s | 76 MB | 0.2% | 1.2 s |

The undo table was expected to fix the acknowledgements too, and did not. Two other causes remained:

- Translating each target to a neuron id was 11% of a server's samples, which it did not have to spare. With raw
  cells, building a chunk is 0.4% plus the copies, and a third fewer bytes pass the gateway.
- Nearly all misses came in the last two seconds, when the command checked its files with a thread on every core.
  A nice value of 10 did not help, probably because Linux schedules each session as a group. Fewer threads did.

On the stand-in (4 partitions, 3 replicas, 32 cores, 1x) without the pauses, an export took 82 s and 1,761 MB. 0.6% of
scores missed, 4.3% in the worst 10 s, and acknowledgements reached 50 s. That load had passed for only 25 s beforehand,
so the export's share of the backlog is unknown. This run led to the pauses. Another, at 0.7x on 18 cores, failed the
gates even before its export, because other work took the cores.

## Open

Chunks pass through the threads of a gateway that also relay scores. In that last run the export added about 20% of a
core to each of two threads. The pauses then reacted to a training backlog, but [not yet to late scores](bug-export-delays-scores.md).

With the pauses for a training backlog, the stand-in's export at 1x took 80 s. The worst acknowledgement p99 fell from
50 s to 1.3 s, and the worst window's misses from 4.3% to 3.2%. The machine was also quieter than in the earlier run.

## An export under load

```sh
bench/partition/export_under_load.py examples/stand-in.toml --partitions 4 --replicas 3 --load 1 --output-directory /dev/shm
```

This exports during `neurocut bench`, and compares that time with the 15 s before. A load of 1 is 25,000 scores and
40,000 training rows a second. The smaller networks are the stand-in with fewer neurons and communities. These are
single runs on a 32-core AMD EPYC virtual machine, which had other work in the first two. The nodes, the load generator and
the command shared the given cores, and the loads leave the servers little idle time.

| Connections | Cores, partitions x replicas | Load | Time | CPU and peak memory of the command | Servers' added memory | Misses before, during | Acknowledgement p99 before, during | Longest gap between versions |
|---|---|---|---|---|---|---|---|---|
| 15.5 million | 4, 2 x 1 | 0.15 | 3.1 s | 1.0 s, 217 MB | 6 MB | 0, 0 | 0.6 s, 0.5 s | 0.3 s |
| 155 million | 4, 2 x 1 | 0.15 | 30 s | 8.3 s, 310 MB | 76 MB | 0, 0.2% | 0.6 s, 1.2 s | 0.7 s |
| 1.55 billion | 32, 4 x 3 | 1 | 80 s | 70 s, 466 MB | 1,813 MB | 0, 3.2% | 0.6 s, 1.3 s | 0.6 s |

The misses are those of the worst 10 s, and the acknowledgement p99 is that of the worst second. The output went to
memory: a disk that also holds a controller's log was not measured.

In the last run, training and scoring went on throughout, but 0.4% of scores were late
and the worst window fails gate 1. So leave some capacity for an export, and give it a gateway that is not busy with scores.

### How an export works

The command sends the `ExportRequest` messages of `src/wire/export.proto` to `POST /v1/export`. That
path is internal, and may change between releases.

1. One controller returns its applied batch table and the record of the same version. The command then reads the table's pages.
2. The gateway gives every server a lease on that record's state, and renews it twice a second.
   The command reads from every partition through that gateway, or else starts again with the next `--url`.
3. As steps commit, each server merges their old values into the lease's undo table, and drops the steps as usual.
4. Each thread of the command reads chunks of about 130 KiB, two at a time, from a partition's replicas in turn. It
   reads the neurons first, and uses their ids to translate the targets of the connections.
5. A server answers when it is idle, and otherwise once in 10 ms. While the status shows more waiting training rows
   than the next step will take, the command pauses, for at most four fifths of the time.
6. The command ends the lease, and checks what it wrote on at most a quarter of its cores.

### Failures

| Event | Result |
|---|---|
| A server fails | Another replica of its partition continues. |
| A server is paused or cut off for less than 30 s | It keeps the exported version while it catches up. If it has missed a rollback, its undo table grows to every trained parameter. |
| A gateway fails, or reaches no server of some partition | The next `--url` continues. |
| Every replica of a partition restarts, or returns to an older checkpoint in a recovery or a rollback | The export fails. |
| The command is silent for 60 s | The gateway stops renewing the lease, which ends 30 s later. |
| A server's undo tables exceed both 1 GiB and a quarter of its partition's size | It ends the largest lease. The export fails if no replica has one. |

Until the last chunk is read, every server keeps an undo table: one bit for each of its parameters, and about 6 bytes
for each that has changed since the exported version, however often. `parameter_bytes` in the status includes it. One
export reaches the limit only if about a third of a partition's parameters change while it runs.

The command holds a part of 48 MiB for each thread, about 4 bytes for each neuron, and 4 bytes for every 256 connections.

# The archive, and telling clusters apart

**Problem.** A score names its version, but within a minute the log behind that version was deleted, so nobody could reproduce
it. And a cluster that started from an export reused the old one's version numbers, with nothing in a response to tell them apart.

## Getting the log out without a gap

None of the rejected options was built.

| Option | Result |
|---|---|
| A client polls the live log | Any outage of the client beyond about 20 s is a gap, and a rollback lets controllers trim at once |
| Controllers write the archive to a shared directory | Nodes share no files, and a slow mount would stall commits |
| Trimming waits for the archiver | A forgotten archiver fills the disks and stops the cluster. The untrimmed log also costs memory and start time |
| Controllers delete what the archiver has acknowledged | A second archive would cause gaps in the first |
| Controllers rename trimmed files, and keep the newest up to a limit | Chosen. It copies nothing, is bounded, and serves any number of archives. The cost is that the limit is always used |

Each read carries the limit, so an existing cluster needs no new cluster file and no restart, and a controller with a new disk learns it at the next poll.
Controllers send raw blocks, and the client joins records with segments. One controller's log can have holes, but a majority has every step, so the client
asks the next controller only for what is still missing.

With `examples/small.toml` on 10 cores, at 3,000 scores and 15,000 training rows a second, alternating runs of 9 s had a p99 of 6.0, 5.4 and 4.2 ms
without `--follow`, and 5.1, 3.8 and 5.2 ms with it. Catching up on 14 MB took 0.25 to 0.46 s. Then each controller in turn was killed, one of them losing its log,
and so was the archiver: the archive had no gap. But the first version started a whole snapshot for a step that only an unreachable controller had, and that
arrived seconds later. A step now counts as lost only after every controller was searched, or after 20 s.

## Snapshots

The cluster's own snapshots are checkpoints, which are smaller than exports. But their cell indices depend on the placement, and
reading them takes the engine. Exports are documented, checked against the digest, and already read by the reference. They are due by
rows rather than by time, since rows set the duration of a replay.

A rollback is a link to an earlier version, so it needs no snapshot. It starts a file and is part of the file's name, which lets a directory listing tell
what is reproducible. `verify` follows rollbacks with the same `ReplayIndex`.

Only the requested version's digest is compared. Comparing each would make everything after a corrected memory error unreadable.

## Contributions

| Option | Result |
|---|---|
| Each input's output weight | Ignores the hidden layers |
| Shapley values | They add up, but need 2^fields evaluations or sampling, and a sampled answer is hard to defend |
| The logit less that of the row without the field | Chosen: exact, and anyone can check it with a second score |

## Cluster identity

The cluster file's id already existed. Comparing it only in responses would notice a batch after another cluster has applied it, so
clients also send it and the gateway refuses first. A Python client that only scores warns and goes on: failing would turn every planned
move to a new cluster into an outage.

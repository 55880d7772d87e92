# Pauses, snapshots and rollbacks

## Problem

A feed of all-zero labels cut the frauds caught from 41 of 64 to 1, while the reported loss improved. Training could not be
stopped, and the only way back was a new cluster from an export, whose version numbers repeat.

## Where the admin state lives

| Option | Assessment |
|---|---|
| In every record | Simplest, but 48 snapshots with their thresholds add kilobytes to each commit, heartbeat and version reply. Not built. |
| A second key in etcd | Two decisions that must agree, and the bootstrap protocol carries only one. Not built. |
| In the action's record, and then in the applied batch table | Chosen. That table already is a function of the records that outlasts the log and moves between controllers. |

Only changed rates are in every record, because a replay needs those of each step. Refusals are committed too.
Otherwise a delayed copy of a refused request could succeed later, or at the next coordinator.

A paused batch first had an error code of its own. The first release's Python client treats an unknown code as final, so a
consumer might have discarded the batch. It now gets `unavailable` with a `reason`.

## Snapshots

A snapshot is a checkpoint that is not deleted, so taking one writes nothing. Its chain of increments can be four times a full
file. Forcing a full file would save that space, but every writer would then write one at once, which the staggered chains exist to avoid.

A lost checkpoint copy is replaced by a newer checkpoint, which cannot work for a snapshot. So a server copies the chain from
a peer, into one file. The coordinator first tracked one missing copy for each server, which looked healthy between two copies. A simulated
operator who replaced every disk in turn, waiting for health each time, then could not roll back. It now tracks all of them.

## Rollback

| Option | Memory | Scoring | Built |
|---|---|---|---|
| Keep each step's old values | Grows without bound, and costs every step | Goes on | No |
| Load a second copy of the partition | Twice: 80 GB on a 64 GB server at 2 billion neurons | Goes on | No |
| Prepare the difference as one delta | Up to 100 bytes for each parameter that differs | Goes on, even with one replica | First choice |
| Half of each group restores the snapshot | None | Half of the capacity | Second |
| All servers restore it | None | Stops | On request |

An ordinary attempt fixes its version at `Prepare`, so no empty step can commit while it prepares, and scores would be
stale after 2 s. So servers compute and write the delta before the attempt, on a desired state, and the attempt only renames the prepared
state. Stall detection and the commit are unchanged.

A snapshot omits the parameters that still had their initial values, and no server keeps those. They are generated or read
again, off the node's thread. The delta's digest must then equal the snapshot's, which also exposes a wrong copy.

Replaying a rollback would need all of this inside a recovery. Instead its record makes the snapshot both checkpoints, so no replay crosses it.
That broke one assumption: a copy from a server that has restored the snapshot does not overwrite the cells that only the undone steps
changed. A server from before the last rollback therefore loads the initial network before it copies.

**The wrong guess** was that the delta would be enough, with downtime as a rare fallback, because a step changes few cells and the same ones
often. With drifting traffic the distinct cells hardly level off:

| Rows since the snapshot, about | Parameters of the stand-in that differ |
|---|---|
| 135,000 | 12 million, 0.8% |
| 1.8 million | Over 50 million, 3.7% in the two partitions that finished counting |

The memory limit is near 3%, so at the base load the delta covers under a minute of training, and never an hourly snapshot. The second method was added
after this measurement. It reuses the restore of a recovery, and the attempt without batches that commits a correction.

## Measurements

Single runs under `neurocut bench`, on one 32-core virtual machine. No score was refused or failed in any of them. The stand-in shared 20 cores with
other jobs at a load average of up to 70, so its latencies mean nothing and its times are upper bounds.

| Network, partitions x replicas | Scores and rows a second | Differing parameters | Method | Duration | Added peak memory of a server |
|---|---|---|---|---|---|
| A tenth of the stand-in, 3 x 2, on 10 reserved cores | 7,500 and 12,000 | 9.5 million | Delta | 5.2 s | Not measured |
| Stand-in, 3 x 2 | 1,000 and 6,000 | 12 million | Delta | 20 s | 0.2 to 0.3 GB |
| Stand-in, 3 x 1 | 1,000 and 10,000 | 41 million | Delta | 44 s | 0.7 to 1.1 GB |
| Stand-in, 3 x 2 | 1,000 and 6,000 | Over 50 million | Half of each group | 51 s, of which 24 s to reach the memory limit; all replicas back after 90 s more | Up to 0.8 GB, from the failed delta |

`verify` passed on the history with the second and the fourth rollback. In the first, the p99 rose from 14 ms to between 20 and 38 ms, and to
94 ms while the servers read the snapshot, a whole chunk in each slice. They now take 2,000 values in a slice. A repeat, which also had a faster
kernel, took 2.8 s, and its p99 rose from 6 ms to at most 14 ms, with no late score.

Without admin actions, a step only gains a few tests of empty containers. On the tenth of the stand-in at 0.4 times the base load, six alternating
runs of 12 s gave a median p99 of 15 ms before the change (11 to 21) and 17 ms after it (11 to 23), and a median acknowledgement of 215 and 238 ms. Whichever
program ran second in a pair usually had the higher p99, so these runs cannot resolve a difference of that size.

At 2 billion neurons, which has not been run, a partition has 3.9 billion cells and may use 10 GB, so the delta covers about 120 million
differing parameters in each. At the stand-in's rate that is roughly 150 million rows, or an hour of the base load. At about 1 us for each it takes two minutes.
Beyond that, the trainers, which are idle during a rollback, restore the snapshot in the time of a restart.

## Known costs

- The delta is tried first even where it cannot fit, and older files of a chain count against its limit until later ones override them.
- An abandoned rollback writes the old values back in one call, on all servers at once. That was not timed at a large size.
- Snapshot files share the scrub's one chunk a second with checkpoints, so damage in either is found later than before.

## Tests

The simulation's reference and `verify` follow a rollback by training a new model on the steps that led to its version, so they share no logic
with it. `simulate --admin` passed seeds 1 to 400 on 9a13821. An earlier seed had found that a rollback to the present state could exceed the memory limit.

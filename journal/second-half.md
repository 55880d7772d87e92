# From gradients to the commit

## Problem

After its passes, a step exchanges gradients, updates the shards, exchanges deltas and prepares them. On 400 noisy machines that took 137 ms of a 680 ms step, and the commit 11.
In the simulation it is 140 to 190 ms, since a row scale of 25 overstates the changes.

On machines, every seventh step also [waited 200 to 380 ms](many-machines.md) for one gradient or delta message on a stalled link. [The commit quorum](commit-quorum.md)
does not cover that, because every contributor needs every delta.

## Relaying a late message

A contributor that lacks only one sender's message asks for it through a third member of the group, and the reply takes the same path. Senders keep messages of up to 2 MB for that.

| Option | Result |
|---|---|
| Ask another member for its copy | Not built: only the sender has an owner's gradients. |
| Repeat the sender's passes, as for a [late server](retained-passes.md) | Not built: that takes about as long as the stall. |
| Fewer owners, and so fewer messages | Two owners [doubled](fast-trainers.md) the phase of the deltas. |
| A relay | Chosen |

398 simulated servers whose only noise is stalled links, at 80,000 rows a second. One seed of 8 s, on builds that also differ by a few unrelated commits:

| | Step, ms | Waiting for one node's gradients; delta, ms | Acknowledgement p99, ms |
|---|---|---|---|
| Before | 277 | 14; 23 | 844 |
| After | 236 | 5; 2 | 534 |

It has not run on machines. A host whose links all stall together gains nothing.

## Preparation and scores

We expected preparation to hold the network thread for many milliseconds. We timed each of its slices in CPU time, on an eighth of the stand-in, on four cores of a busy machine:

| Servers | Encoding gradients, p50 / p99, ms | Update | Preparation | Longest |
|---|---|---|---|---|
| 2 of one thread | 0.6 / 1.5 | 0.5 / 0.8 | 0.5 / 1.0 | 2.4 |
| 1 of four threads | 0.8 / 1.6 | 0.6 / 1.3 | 0.3 / 1.6 | 2.2 |
| 2 of four threads | 0.9 / 2.6 | 0.8 / 2.0 | 0.4 / 2.1 | 3.5 |

So a score waits for about a millisecond on a one-core server. Slices are sized for all threads, and the network thread does the share of each worker that is busy.
Sizing them for the threads that took part in the last one lowered the p99 of the last row by about 0.3 ms. But the scores' p99 was 9 and 14 ms, against 11 and 10, so that was not kept.

A record costs 46 to 53 ns to prepare, and the profile is flat: stores, copies of lines, hashes, new values and dirty bits each take a tenth to a fifth. We found no cheap gain.

## Slow hosts

On machines, a host with 20% of steal time ran at about half speed. We added that to the simulation for these runs only: 17% of the servers were 2.5 times slower.
Noisy hosts, 160,000 rows a second offered, seeds 2 and 3, 8 + 5 s:

| | Thousand rows a second | Deltas, ms | Preparation, ms |
|---|---|---|---|
| Every contributor owns a shard | 70, 96 | 99, 119 | 111, 88 |
| The same, and weights that add a trainer's tail delay to its busy time (not kept) | 64, 102 | 101, 98 | 122, 138 |
| Only contributors with two thirds of the median's passes own one (chosen) | 79, 114 | 96, 66 | 95, 108 |

Two seeds do not establish that gain. The rule also keeps a suspended server that has answered one hedge from owning a shard. A slow contributor still delays
the commit by its preparation.

## Not built

- **Passes on a prepared state.** They need the preparation, so only the commit would overlap: 5 to 11 ms of a large step. The next step's batches would also have to be
  checked against a table that lacks the last record.
- **Deleting joiners.** A returning server could enter the view as a lagging one. But replays and large batches give passes to the whole view, and it would decline the first.
- **Deleting the readmission backoff.** With every host noisy, 2 of 100 seeds missed a liveness check with it, and 2 without. It stays for servers whose computation keeps failing.

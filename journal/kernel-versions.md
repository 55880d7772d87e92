# Applying a step without blocking, and reading older versions

## Problem

A step has up to a million changes for a partition. Writing them, sorting their old values at the
first read of an older version, and cutting a checkpoint increment each ran in one call, on the
thread that answers scoring passes. Scoring one version behind took 41 to 48 ns a visit at 8
partitions, because every cursor searched every later step. [kernel-forward.md](kernel-forward.md)
describes the machine and its noise.

## When to write the cells

| Option | Verdict |
|---|---|
| At the commit, in one call | About 39 ns a change, so 30 ms for 800,000. Too long. |
| After the commit, in slices, with reads of the new version through an overlay | No rollback, but the next step's training would read through the overlay, and the largest weight change is unknown until the cells are read. Measured later; see below. |
| Before the commit, in slices, with reads of the committed version through the old values | Chosen. It reuses the reads of older versions, and finds a malformed delta before the commit. |

With 795,000 to 863,000 changes in random order, staging took 38 to 40 ns a change, sorting
included, and the longest slice took 0.51 ms (three rounds). The costs: a server reports prepared
that much later, scoring reads through old values from staging until the commit, and a failed attempt
is rolled back in one call.

The changes are sorted by the receiver, in runs and then by merging ranges, so no order is required of
a sender. A retained change takes about 15 bytes instead of 22.

## Older versions

Each step records its largest weight change. The filter adds that to every newest weight, which keeps
its bound valid, and only the connections into candidates are looked up. This came with the filter
and was not timed apart from it: together they took scoring one version behind from 41 to 48 ns a
visit to 21 to 23. It still costs 1.5 times as much as scoring at the newest version, and twice
as much at one partition or with dense neurons, whose connections are all looked up.

## Three ways to keep the previous version

Commit 97c1d35 holds all three behind a switch. Its `step_benchmark` alternates them by step on the
stand-in (30,000 rows a step at 40 partitions, 24,000 at 8), and checks that a version's scores are the
same however it is read. These are the ranges of three rounds. A scoring time is relative to scoring
directly from the cells in the same step.

| Design | ns a change, 40 and 8 partitions | Indirect reads | Their time, 40 and 8 partitions |
|---|---|---|---|
| In place, with undo records | 29 to 37, 30 to 37 | From staging on | 1.8 to 1.9, 2.4 to 3.0 |
| The same, and copies of the old cache lines | 51 to 56, 48 to 61 | From staging on | 1.0 to 1.3, 1.0 to 1.1 |
| New values in an overlay of copied lines, swapped into the cells after the commit | 58 to 71, 57 to 66 | From the commit to the swap | 1.0 to 1.3, 1.1 to 1.2 |

The second is chosen. Undo records alone save 20 ns a change, or 25 us a training row with 10
replicas, but add about 250 us to every score between staging and the commit. The overlay reports
prepared about 10 ns a change sooner and needs no rollback. But it misses the cache twice for each
line, and its swap and its indirect reads fall into the next step's training passes.

## Increments

`CutIncrement` rewrote three bitmaps, 72 MB at 8 partitions. Now it increments a counter, and each
block of 4,096 cells catches up when it is next marked. A cut behind the newest or a staged version
still marks those steps' cells again in one call.

## Gradients

The gradient table took fresh pages from the system in every step, and branched on whether a
parameter was new. With heap memory that is reused (and the node's allocator settings in the
benchmark), page faults fell from 5.6% of a mixed profile to 1.6%. Removing the branch showed no
gain: the table's share was 3.5% before and 4.0% after.

[step-costs.md](step-costs.md) continues with sorted deltas, sliced cuts and the cost of a training row.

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
| After the commit, in slices, with reads of the new version through an overlay | No rollback, but the next step's training would read through the overlay, and the largest weight change is unknown until the cells are read. Not built. |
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

## Increments

`CutIncrement` rewrote three bitmaps, 72 MB at 8 partitions. Now it increments a counter, and each
block of 4,096 cells catches up when it is next marked. A cut behind the newest or a staged version
still marks those steps' cells again in one call.

## Gradients

The gradient table took fresh pages from the system in every step, and branched on whether a
parameter was new. With heap memory that is reused (and the node's allocator settings in the
benchmark), page faults fell from 5.6% of a mixed profile to 1.6%. Removing the branch showed no
gain: the table's share was 3.5% before and 4.0% after.

Not done: growing the table is still one call, and gradients (about 13 bytes) and changes (8 bytes)
are sent unsorted. Sorted gaps would save about 2.5 bytes each, an estimated 2% of a training row.

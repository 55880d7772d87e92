# Neuron records in deltas, and gradient buckets

## Problem

Two thirds of a step's changes are a neuron's bias, output weight and square sum. Each had its own index, merge step and hash. Every
replica receives and prepares every change, so those bytes and cycles count 3 to 14 times. The hashes of
[memory-scrub.md](memory-scrub.md) had not been measured.

Binaries shared one core, and were timed in thread CPU time, with AVX2. Unless stated, the network is the stand-in at 1 million neurons,
in 2 partitions with 10 owners and 4,000 rows a step. Ranges cover three rounds.

## Each change

| Change | Its own effect |
|---|---|
| The hashes of overwritten cells, as first written | Updates 12% to 25% slower, preparation 9% to 15% slower |
| One record and one hash for a neuron; merges with conditional moves and no copy of an odd run (together) | Updates 8% to 15% faster, preparation 9% to 16% faster |
| That record, with the square sum coded against a prediction from the weight's change | Deltas 16% smaller |
| Gradient sums in buckets of four slots, found by one vector comparison | Backward pass 9% to 15% faster |
| Sort digits sized by the partition; no source column for neurons (with the buckets) | Encoding 5% to 14% faster, and 1% fewer bytes |
| Traces prefetched in the backward pass | 10% faster |

Replicas evaluate the prediction only to decode the delta. The owner still determines every bit of the new value.

## Result

The full stand-in with 10 owners and 20,000 rows a step: `69dee94` on 40 partitions by community, and now on 22 + 13 + 5. Medians of
three and five rounds, for one row:

| Phase | us before | us after | Bytes before | Bytes after |
|---|---|---|---|---|
| Backward pass and sums | 23.7 | 16.9 | 430 | 582 |
| Encoding gradients | 6.2 | 5.2 | 1,418 | 1,264 |
| Update | 8.1 | 7.8 | 634 | 520 |
| Preparation, on each replica | 5.8 | 5.1 | | |
| An increment every second step, on each writer | 6.8 | 6.3 | 842 | 893 |

So updates and preparation did little more than pay for the hashes. Increments grew, because a cut behind the newest version now marks
all three cells of each later step's neurons.

Preparation changes about 85 lines a row, which is 0.8 us at 9 ns a line. It takes six times that, and its profile is flat: copying
lines 21%, merging 16%, and decoding columns, writing, hashing and marking 10% to 15% each.

## Failures

| Attempt | Result |
|---|---|
| Line copies with a prefetched destination, or with non-temporal stores | Within 3% |
| The next chunk's lines prefetched while one is written | 0% to 4% faster, which does not repay the code |
| Each owner has one contiguous range of each layer | Preparation and bytes 6% lower. Rejected: if ids are sorted by frequency, one owner gets most changes |

Nothing was changed in checkpoints. One loop that copies, hashes, writes and marks a record might save a third of preparation, and
was not built.

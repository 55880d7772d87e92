# The interval between scoring passes

## Problem

On one machine the stand-in's score p50 at 1x was 12 ms, against the release's 8. A gateway waited 0.6 of a pass's duration between passes,
which suits 40 partitions on a slow network. The wait itself was only 2 ms, but it made the passes large, and each took 9 to 10 ms.

## Variants

The factor scales both `pass_interval_share` and `min_pass_interval`. "Split" divides each live request for all of a server's threads, and not
only for the idle ones. Variants were switched inside a running cluster on an idle 32-core virtual machine. **Each figure is one run of 1 to 4 s**,
and the factors 0.01 and 0, and 0.03 with splitting, ran on a second machine. Cells give the score p50 / p99 in ms.

| Factor | Other change | Stand-in at 1x | At 1.8x | Wide model | Small model |
|---|---|---|---|---|---|
| 1 (before) | | 12.3 / 24, 12.3 / 21 | 15.6 / 35 | 13.8 / 21, 14.6 / 22 | 7.9 / 12 |
| 1 | Split; the node's thread computes | | | 15.1 / 23 | |
| 0.25 | | 7.7 / 21 | 20.0 / 52, failed | 14.1 / 21 | 8.4 / 13 |
| 0.25 | Split | 6.3 / 15 | 15.1 / 29 | 14.3 / 21 | |
| 0.1 | | 7.8 / 20 | 12.5 / 24 | 14.3 / 22 | |
| 0.1 (chosen) | Split | 6.4 / 15 | 15.1 / 40 | 13.3 / 20 | |
| 0.1 | The node's thread delegates from three threads on | 5.9 / 17 | | | |
| 0.1 | The node's thread computes | | | 13.3 / 20 | |
| 0.1 | Split; the node's thread computes | | | 13.8 / 21 | |
| 0.05 | | | | | 7.7 / 13 |
| 0.05 | Split | | | | 6.4 / 10 |
| 0.03 | | 6.1 / 16 | | 12.3 / 22 | |
| 0.03 | Split, down to one row in a range | | | 12.5 / 20 | |
| 0.01 | | | 20.5 / 56, failed | 12.3 / 22 | |
| 0.01 | Ranges down to one row | | | 12.3 / 22 | |
| 0.01 | Split | 5.8 / 20 | 17.4 / 49 | 12.0 / 20 | |
| 0.01 | Split, down to one row in a range | 6.1 / 16 | 16.4 / 58, failed | 10.8 / 18 | |
| 0.01 | The node's thread computes | | | 11.3 / 19 | |
| 0 | | | | 11.5 / 21 | |

## Decision

The factor is a pass's request count divided by 40, and at most 1, so the interval of 40 partitions is unchanged. Live requests are always split.
[performance.md](../docs/performance.md#one-machine) has the comparison with the release.

The square of that factor, 0.01 for four requests, would keep the number of requests in flight equal for all placements. It brought the wide model's
p50 to the release's, but failed 1.8x in two of three variants, and `IsolationTest.BatchOverTheWorkBudget` with 5.9% misses.

During an overload the factor is 1. Without that rule, `LatencyTargetTest.LargerTargetAllowsALongerQueue` had 0.77% late scores, where 0.5% are allowed.

## Open

The wide model's mean pass took 9 to 12 ms in every variant, so the interval is not its main cost; the cause was not found. Pauses during
preparation may explain the stand-in's p99, but were not measured. Neither were fewer than 40 partitions on a slow network, which now send more messages.

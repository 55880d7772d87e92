# One connection's pipelined burst made other scores late

Found by a model testing the cluster at its limits (`limits-pipelined-burst-delays-other-clients`).

**How it showed.** One connection wrote 2,000 requests at a time. Of another client's 20 scores a second, 60% took over 100 ms.

**Causes.**

1. A connection yielded only if it had twice as much in flight as the others, and none of them had anything in flight when the burst arrived. Several bursts never yielded.
2. The interval between micro-batches grew with all waiting batches, even with those that the new one would overtake.
3. A yielding connection still had three full passes on the servers, which know no priority.

**Fix.** In a long queue, a connection with more than 64 rows in flight yields, and one with most of the queue yields to those too. Only batches that stay ahead lengthen the interval.
While a gateway has several clients, the yielding work on the servers is what drains in 20 ms, in three passes. [bursts.md](bursts.md) has each change's gain.

**Tests.** `PipelinedBurstTest` in `tests/scoring/overload_test.cc` replaces the timed expected failure `test_pipelined_burst_does_not_delay_another_connection`, which passed once before its removal.
It allows 1% of the scores to take 50 ms, where that one allowed 5% to take 100 ms. The script that found the bug now has no score over 50 ms, and the burst gets no 429.

**Cost.** Smaller passes: a simulated burst of 1,080 rows took about a fifth longer. On real processes, the bursts' throughput varied more between runs than between the builds.

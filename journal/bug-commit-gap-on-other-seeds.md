# Slow steps exceeded the commit gap, and then stayed small

Found by a model that ran the commit gap scenario, which had one seed, on 30.

**How it showed.** With a paused scorer, 11 of 30 seeds had a gap over 1 s, and in 8 the backlog had not drained after 60 s.

**Cause.** A step of several batches got no empty step until after its timeout of 1 s or more. And a small step is cut into extra passes to use idle servers, whose fixed cost kept it
above the target duration. The size limit then stayed at its minimum, although a step of four times the size took no longer.

**Fix.** Any step that makes progress gets an empty step 750 ms after the last commit. A step that the size limit has cut gets no extra passes.

**Test.** `CommitGapSeedsTest.ScorerPaused` has the first 12 seeds, of which five failed in the original scenario. The longest gap of the 30 is now 759 ms, and every backlog drains.

A model testing long batches found the same cause on real processes, as `consecutive-splits-stale-scores`: each split of a step restarted the wait for an empty step, and two of them got scores refused.
Its script now holds, with a highest version age of 770 ms.

**Timeouts on saturated servers.** Of seeds 80,001 to 80,030, 4 or 5 had 1 to 9 timeouts, with or without a fault. In four of those seeds, 23 of 24 timeouts were of requests of 70 rows.
These are bulk scoring, which got one slice for 4 of training however long it had waited, or for 64 in an overdue step, and a slice takes 22 ms here.
Now a bulk request that has waited 100 ms on a server gets training's usual share, and [a step is overdue later](bug-half-power-loss-refuses-scores.md).
`CommitGapSeedsTest.SaturatedServersRefuseNoScore` shows it, and seeds 930,001 to 930,030 refused no score in any of the five cases. It was not shown on real processes.

**Failed attempts.** The later overdue step alone left 2 of 30 seeds, and with a doubled bulk share 2 of 60. Saving 32 or 64 slices for bulk scoring helped in neither of two seeds.

**Cost.** Beside a bulk backlog on saturated servers, training gets half of the slices instead of four fifths. With all three classes, live scoring gets 67% instead of 76%.

**A discarded attempt.** In 3 of 30 seeds, an attempt with a paused scorer is discarded, earlier because its step passed 1 s and was split. No score is refused, and the commit gap holds. Of 70 further seeds, 2 showed it.
In seed 9001, the step is split as too slow 37 ms before the paused scorer is removed. With no split during preparation, a search of 280 s from that seed on found no discarded attempt, and the other scenarios passed.
That change was not kept. No empty step commits during a stalled attempt, so a stall without a suspect could last for the 5 s of `progress_timeout`, and scores would be refused as stale.
The later fix splits no step whose passes have finished and whose preparation has made progress within the link timeout. `CommitGapSeedsTest.PausedScorerGetsNoLongAttemptDiscarded` has the seed that last showed it.

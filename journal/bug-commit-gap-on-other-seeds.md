# Slow steps exceeded the commit gap, and then stayed small

Found by a model that ran the commit gap scenario, which had one seed, on 30.

**How it showed.** With a paused scorer, 11 of 30 seeds had a gap over 1 s, and in 8 the backlog had not drained after 60 s.

**Cause.** A step of several batches got no empty step until after its timeout of 1 s or more. And a small step is cut into extra passes to use idle servers, whose fixed cost kept it
above the target duration. The size limit then stayed at its minimum, although a step of four times the size took no longer.

**Fix.** Any step that makes progress gets an empty step 750 ms after the last commit. A step that the size limit has cut gets no extra passes.

**Test.** `CommitGapSeedsTest.ScorerPaused` has the first 12 seeds, of which five failed in the original scenario. The longest gap of the 30 is now 759 ms, and every backlog drains.

A model testing long batches found the same cause on real processes, as `consecutive-splits-stale-scores`: each split of a step restarted the wait for an empty step, and two of them got scores refused.
Its script now holds, with a highest version age of 770 ms.

**Still open.** In 6 of the 30, some scores time out on the saturated servers, also before the pause (`KnownIssueSaturatedServersLetScoresTimeOut`). In 3, a step that passes 1 s is split.
Of seeds 80,001 to 80,030, no gap reached 1 s in any of the five cases, and 4 or 5 seeds had 1 to 9 timeouts. In four of those seeds, 23 of 24 timeouts were of requests of 70 rows.
These are bulk scoring, which gets one slice for 4 of training, or for 64 in an overdue step, and a slice takes 22 ms here.
With the same share as training for bulk scoring, those 30 seeds had no timeout without a fault. That was not kept: it ends the priority of training, and its effect on live scores was not measured.

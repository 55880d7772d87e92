# One flipped bit gives wrong scores until the scrub finds it (open)

Found by a model testing the documented caveats.

**How it shows.** With one bit of a bias flipped in one of three replicas, 30% to 50% of the replies were wrong for about 6 s.

**Cause.** Passes read cells unchecked, and only the scrub compares them with the digest.

**Attempt.** A prototype made the router accept a stage's reply only when a second replica had sent the same bytes, and fail the pass if the replicas disagreed.
The reproduction then passed, without a wrong reply. It was not kept, because it broke other promises:

| Check, in simulation | With the prototype |
|---|---|
| Stage requests (`BusyServersGetFewRepeatedRequests`) | 7,246, where 3,616 are allowed |
| A paused scorer (`AttemptCommitsWithoutAPausedScorer`) | A commit gap of 1,338 ms |
| A zone loses power (`ZoneLosesPower`, placement by layer) | 13 scores refused |
| Random faults (`RandomFaultsKeepThePromises`) | No score 5 s after the last fault |
| The admission and overload tests | 12 of 60 fail |

Every score costs twice the work, and waits for the slower of two replicas, which undoes hedging. A group with one server in the view still answers unchecked.
The prototype asked the replicas one after the other; asking both at once would shorten the latency, but not the work.

A checksum for each cache line was not built. It would cover the cells, but not the indices, the bias bounds or the buffers that a pass also reads. A faster scrub only shortens the window.

**Test.** `test_no_score_comes_from_corrupt_memory` in `tests/system/test_memory_corruption.py` is expected to fail. ECC memory remains the remedy.

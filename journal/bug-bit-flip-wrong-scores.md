# One flipped bit gave wrong scores until the scrub found it

Found by a model testing the documented caveats.

**How it showed.** With one bit of a bias flipped in one of three replicas, 30% to 50% of the replies were wrong for about 6 s.

**Cause.** Passes read cells unchecked, and only the scrub compared them with the digest.

**Failed attempt.** A prototype made the router accept a stage's reply only when a second replica had sent the same bytes, and fail the pass if the replicas disagreed.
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

**Fix.** Each cache line of the cells, the indices and the line copies has 16 bits of a CRC-32C. Old values and bias bounds have smaller checksums. A pass verifies what it reads,
and a step what it overwrites. A write updates a checksum by the difference, so it cannot hide an earlier error. After a mismatch the server declines the request and discards its replica.
Chunks of consecutive slices can share a line, so `StepWriter` stores those changes on one thread.

**Tests.** `test_no_score_comes_from_corrupt_memory` was expected to fail and now passes. `MemoryErrorsTest` flips a bit in each byte of each array that a pass reads, and requires a failure or the intact reply.
`BitFlipTest` compares every score and digest of a simulated cluster with the reference's. The tests of the scrub and the replay need a wrong step to commit, so they now corrupt values with valid checksums.

**Cost.** `engine_benchmark --no-avx512 --partitions 4 --step-rows 4000` on the stand-in with 1 million neurons: medians and ranges of three rounds of one run each, on a busy machine.
The full stand-in and a cluster's capacity were not measured.

| Measure | Before | After |
|---|---|---|
| Score, us a row | 90 (89 to 97) | 134 (133 to 144) |
| Score one version behind, us a row | 104 (97 to 132) | 166 (149 to 190) |
| Train, us a row | 138 (138 to 183) | 205 (191 to 220) |
| Bytes a connection | 9.04 | 9.31 |

**A gap.** A model testing this fix flipped an exponent bit of a square sum on a shard's owner. The value absorbed its update, so the cell was in no delta, nothing verified it, and a wrong step committed on all replicas.
An owner now verifies the lines of every gradient and of its target. So do a rollback, and a contributor that splits its gradients by target. The three cases of `UpdateMemoryErrorsTest` fail without that.
Exports still read unverified cells, because their readers recompute the digest. For checkpoints that was [too late](bug-corrupt-snapshot-copy-becomes-fallback.md).

**Later.** About one in 65,536 errors of several bits kept the checksum, until it [got all 32 bits](full-line-checksums.md). The buffers of passes and steps, and the memory of gateways and controllers, are unchecked.

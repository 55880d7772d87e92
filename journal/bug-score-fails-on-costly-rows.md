# `score` never finished a file of costly rows

**Found by** a model testing the clients. 250 rows of about 20 ms each exceeded the timeout in every retry.

**Cause.** Requests had a fixed size.

**Fix.** They start with 4 rows, and at most double while their latency is under 500 ms.

**Test.** `ScoreSizeTest.FirstRequestsAreSmall` in `tests/tools/client/` fails without the fix.

**Limit.** A request that has been sent is not split, so a sudden rise of the cost within a file can still fail.

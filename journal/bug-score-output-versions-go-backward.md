# The versions that `score` printed went backward

**Found by** a model testing the clients. With a slow reader, row 28,000 had version 375 and the next had 369.

**Cause.** A resent request got a newer version than the pipelined responses behind it.

**Fix.** A retry resends those too, and a version below an earlier one counts as stale.

**Test.** `ScoreOrderTest` in `tests/tools/client/` fails without the fix.

**Cost.** A retry scores up to 7 more requests again.

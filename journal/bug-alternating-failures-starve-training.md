# Servers that failed in turn kept a long batch from ever committing

Found by a model testing the fixes for long batches.

**How it showed.** Two of three replicas were killed alternately, every 11 s, during a batch of 10 to 30 s. No batch of any producer was applied for 122 s.

**Cause.** A removed server may return only after a commit, so that a step's view only shrinks. The empty steps of a long attempt counted as such commits, and each new attempt included the next server to fail.
Before stalls of single servers stopped counting against a batch, the sixth failure had ended this with a false refusal.

**Fix.** An empty step during an attempt starts no admission delay.

**Test.** `LongBatchTest.ServersThatFailInTurnStayOutUntilTheStepCommits` fails without the fix on three replicas. The script holds.

**Cost.** A server that fails during a long batch stays out of the view until that batch ends.

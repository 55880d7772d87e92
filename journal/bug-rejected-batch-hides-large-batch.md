# A large batch beside a rejected one committed on a quorum

**Found by** `simulate --admin --noise faults --seed 420072` on a9c98786.

**How it showed.** A step had two batches. Its first attempt rejected one as over the work budget, and the second computed only the other, which exceeded a pass.
That attempt committed while a stalled replica had not prepared it. No result was wrong, but [such a batch must wait for the whole view](../docs/protocol.md#lagging-replicas).

**Cause.** The rule counted the step's batches, including those without rows to compute.

**Fix.** `IsSingleLargeBatch` counts only the batches that get passes. `SingleLargeBatchTest` covers it.

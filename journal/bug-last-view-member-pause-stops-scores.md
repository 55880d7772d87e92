# Open: pauses in turn during a long batch leave a group without a standby

Found by a model testing [the fix for alternating failures](bug-alternating-failures-starve-training.md), which caused the first half.

**How it shows.** During one long batch, each of three replicas is paused for 2 s, one at a time. In the third pause no score is answered for 1.0 to 1.2 s; before that fix it was 0.14 s.
After seven such pauses the valid batch gets 503, as it did before that fix. It is safe to resend.

**Cause.** A removed server returns only when the step commits, and only servers in the view score. And `FailureClassifier` counts a failure of the whole group once each member of the
present view has failed at some time.

**Why it is open.** The earlier bug stopped all training for minutes, so its fix stays. Servers that hold the state would have to score without joining the attempt. That was not tried.

**Tests.** The two cases of `ThreeReplicaLongBatchTest` assert the violations.

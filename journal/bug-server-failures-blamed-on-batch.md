# Servers that stopped in succession got a valid batch refused

Found by a model testing the recorded histories of clients, and by one that reviewed the simulation's checks.

**How it showed.** A loop sent SIGTERM to the 12 servers of one zone, 50 ms apart. Half a second later the producer got 503 for 10 s,
"because the servers could not compute its batch", although two replicas of every partition were healthy.

**Cause.** `FailureClassifier` blamed the batches at the sixth stalled attempt in a row, whatever had stalled it. It assumed that six failures take long,
but after a closed link each takes milliseconds. The count also survived the refusal, so the next failure blamed the next producer.
The simulation accepted any 503 for a batch, and its liveness check sent only scores.

**Fix.** A stall counts against the batches only if no other server could have done better: no server is suspected and all answer, or every replica of one partition has failed.
A refusal needs three such stalls, six stalls in all, and 10 s without a prepared step. It resets the counts.

A minimum duration alone was rejected, since a slow loop over a large zone lasts longer than any such limit. So was ignoring closed links,
since a batch that crashes its servers would then never be refused.

**Tests.** `FailingServerTest.ServersThatStopInSuccessionRefuseNoBatch` fails with the old rule, for killed processes and for lost power.
`BatchThatCrashesItsServersIsRefused` keeps the other side. The history checker now fails every run in which a computable batch is refused as failing,
and the liveness checker sends a batch to each gateway every second. 300 fresh seeds and 100 with admin actions pass, and so does the bug's script. With the old rule, 35 of those 300 fail.

**Cost.** A batch that crashes servers is refused after three failures of a whole group and at least 10 s, instead of after six attempts.
If every replica of a partition keeps crashing for another reason, and only during attempts, a batch still gets the retryable 503.

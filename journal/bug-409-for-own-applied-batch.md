# Two answers to a batch that met a rollback were misleading

Also recorded as `duplicate-names-version-after-rollback`. Both were found by a model testing the new `batch_rolled_back`, before any release had it.

**Symptom.** A request that had applied its batch got 409 after a failover and a rollback, although a 409 promises that the request applied nothing.
A resend during a rollback got 200 with a version whose model lacked the batch.

**Cause.** The gateway checked for an unanswered earlier submission before a duplicate, but not before the two new conflicts. The coordinator checked for a rollback when the batch arrived,
and answered with a later commit.

**Fix.** Such a request gets 504. The coordinator checks for a rollback when it sends the answer.

**Tests.** `training/batch_forwarder_test.cc`, and `RollbackBeforeTheAnswerCounts` in `resent_batch_test.cc`, fail without the fixes. Both reproductions pass.

**Cost.** None.

# A rejected batch ended a run of one label

- **Found by** a model that tested the core of 622ba7d2.
- **Symptom.** Batches of 100 frauds alternated with good batches that got 413. More frauds in a row were learned than the limit of 150 allows.
- **Cause.** The coordinator counted each batch when it joined a step, before the passes could reject it.
- **Fix.** After passes with a rejection, the coordinator checks the remaining batches again, and holds back those that now exceed a limit.
  Assuming at admission that any batch may be rejected was the alternative. It would have limited the size of ordinary steps.
- **Cost.** One more attempt for such a step.
- **Test.** `test_batch_over_the_work_limit_does_not_end_a_run_for_its_step`.

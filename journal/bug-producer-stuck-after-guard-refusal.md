# A `Producer` was stuck after a lost connection and a 409

**Found by** a model that tested the clients. Every other batch raised `ValueError`, and the same one got `label_run_exceeded` again.

**Cause.** That code was not among the final ones.

**Fix.** It is. Should the lost attempt still be applied, the next batch gets `batch_conflict`, so no row is lost or repeated silently.

**Cost.** None.

**Tests.** `test_producer_accepts_another_batch_after_a_guard_refusal`.

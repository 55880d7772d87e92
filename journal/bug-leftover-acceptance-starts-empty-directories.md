# A leftover acceptance starts empty data directories

**Open.** Found by a model that tested the [record of a first start](bug-empty-directories-serve-untrained-model.md).

**How it showed.** The controllers kept `--accept-lost-commits X` after it had changed the cluster id from X to Y. When all nodes then started with empty
directories, the cluster served the untrained model under a third id. Without the option it was `blocked`.

**Cause.** An option that names an earlier id has no effect, but only the data directories show which id is the present one. Without them it is X again,
and `started/X` does not say that X was replaced.

**Why it is open.** No fix was built, for lack of time. `started/` could hold the present id, and an empty cluster could require that one. The heartbeats would
then have to carry it, since a new controller host lacks the file, and `up` would have to name it in its refusal of an empty `nodes/`.

**Test.** `test_leftover_acceptance_does_not_start_empty_directories`, an expected failure.

# A leftover acceptance starts empty data directories

Found by a model that tested the [record of a first start](bug-empty-directories-serve-untrained-model.md).

**How it showed.** The controllers kept `--accept-lost-commits X` after it had changed the cluster id from X to Y. When all nodes then started with empty
directories, the cluster served the untrained model under a third id. Without the option it was `blocked`.

**Cause.** An option that names an earlier id has no effect, but only the data directories show which id is the present one. Without them it is X again,
and `started/X` does not say that X was replaced.

**Fix.** A controller also creates `started/X.EPOCH.Y` once its log follows that acceptance, and reports the latest such file in its heartbeats while its log is empty. If no controller has a commit, the option must name Y.
The cluster is otherwise `blocked`, and `up` starts no node. The files are empty and never replaced, so the controllers of one host need no lock.

The record does not count once a controller has a commit: a restored backup precedes it, and is started with the id of its own date.

**Tests.** `test_leftover_acceptance_does_not_start_empty_directories`, also with the record on one host only, and `test_empty_nodes_directory_is_refused`.

**Cost.** One empty file for each acceptance.

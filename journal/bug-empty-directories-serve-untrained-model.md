# Empty data directories served the untrained model

**Found by** a tester (a model), which started every node of a trained deployment with an empty data directory, as after an unmounted volume or a wrong
path in a shared unit file.

**Symptom.** The cluster served the initial model under its old cluster id, from version 1 on. Only `up` refused such a start.

**Cause.** All evidence of earlier commits was in the data directories. Without them, a first start and a total loss were the same state.

**Fix.** A controller creates `started/CLUSTER_ID` beside its cluster file once its log has a record, ahead of the log's next append. At a start without any commit, a controller
that has this file, or cannot create it, vetoes the start in its heartbeats. `HistoryGuard` then stops the cluster as it does for copied directories: the status names the cause, and
the right directories or `--accept-lost-commits` end the stop.

| Option | Why it was chosen or not |
|---|---|
| A `--first-start` option | It breaks the documented deployment, and an option that stays in a unit file brings the bug back. |
| A permit that `init` writes and the first start deletes | The runbook for a lost disk copies the host's directory again, and so does configuration management. Both would renew the permit. |
| A new cluster id at every first start | Clients that send no id would still get the untrained model's scores. |
| Report an empty etcd directory as damaged | The bootstrap protocol would wait without a cause in the status, and `--accept-bare-majority` would serve the old id. |
| A record of the start, outside the data directories | Chosen. Copying the deployment again keeps it, and a cluster of an earlier release gets it at its first start with this one. |

The file is written after the first commit, not before. So a crash during the first start leaves either no file or a commit, and needs no operator. One empty disk gets the register's record before it decides.

**Cost.** A first start needs a writable `started/`; the `.deb`'s unit allows only that subdirectory. It also waits for every controller's heartbeat, which etcd needed anyway.

**Limits.** If every controller loses the file together with the data, no evidence remains. A leftover `--accept-lost-commits` accepted such a start until [a later fix](bug-leftover-acceptance-starts-empty-directories.md).

**Test.** `tests/system/test_first_start.py`.

# `up` with an empty `nodes/` served the untrained model

Found by a model testing the operator's tools.

- **How it showed.** With `nodes/` empty, as if its volume were not mounted, `up` exited with 0 and kept the cluster id. The version went from 31 to 1, and a score from 0.989 to 0.502.
- **Cause.** Three empty controllers are a first start, and `up` did not know whether the cluster had run before.
- **Fix.** Creating or resizing a cluster writes `cluster/first-start`, which `up` removes once the cluster is ready. Without that file, `up` refuses a `nodes/` without data, before any resize.
  The marker stands for "has not run", so the clusters of earlier releases are protected too.
- **Cost.** A cluster that an earlier release created, but whose nodes never started, needs `--accept-lost-commits`. Nodes that `up` does not start have no such check.
- **Test.** `test_empty_nodes_directory_is_refused`.

A model testing that fix found three more cases.

| How it showed | Fix | Test |
|---|---|---|
| A `lost+found`, or the files that an interrupted `up --accept-lost-commits` left, counted as data. | The former is ignored. Accepting an empty `nodes/` puts a marker there until the cluster is ready, and then only a record counts. | `test_files_without_commits_are_no_node_data` |
| After a crash at the end of a resize by d6211c7, `up` reported a loss. | The old directories in `resize.partial` prove that the new nodes have not run. | `test_resize_that_an_earlier_release_committed_is_finished` |
| The same, after that release had removed `resize.partial`. | First thought impossible, but [the logs prove it](bug-unstarted-resize-does-not-open.md). | `test_resized_cluster_that_an_earlier_release_never_started_opens` |

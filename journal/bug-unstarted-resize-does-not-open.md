# A resize that d6211c7 never started did not open

Found by a model testing [the check of an empty `nodes/`](bug-unmounted-nodes-serves-initial-model.md).

- **How it showed.** d6211c7 was killed after it had removed `resize.partial`, and before it started the new nodes. A later release's `up` said that `nodes/` holds no data.
- **Cause.** That release wrote no `first-start` marker.
- **A wrong conclusion.** The state was thought to equal that of a resized cluster which trained and then lost `nodes/`. That holds only for the test's archive, which omitted `logs/`.
  A real kill leaves the logs of the old layout, which ran for the export. A resize gives every server a new port, and each start logs its address.
- **Fix.** `up` writes the marker if all of this holds: `cluster/` is of a resize and has no `started/`; `nodes` is absent, and so neither a mount point nor a link; a server's log has a start
  at another address, and none at its present one; and no node's log is newer than the resize. The times alone would fail for a copy that reorders them. The addresses alone would fail if a later `up` had replaced a taken port.
- **Tests.** `test_resized_cluster_that_an_earlier_release_never_started_opens` now uses the directory of a real kill of d6211c7, from `store_unstarted_resize.py`. Its old input, without logs, must still be refused:
  `test_resized_cluster_without_nodes_and_logs_is_refused`. So must the cases of `test_resized_cluster_that_may_have_started_is_refused`.
- **Cost.** None. If the logs were deleted too, `--accept-lost-commits` opens the cluster with its model and batches, under a new id.

Since copies of old directories [are recognized](bug-backup-of-e6a0ecc-reuses-versions.md), the tests had confirmed a move for every stored cluster, so nearly none was upgraded in place.
`extract_stored_files` now gives the logs of e6a0ecc and earlier the times of an original, and `test_copy_of_a_stored_cluster_is_recovered` covers the copies.

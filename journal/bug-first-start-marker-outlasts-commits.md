# An unfinished first start disabled the check for an empty `nodes/`

**Found by** a model testing the runbooks. One server hung in the first start after a resize, the cluster acknowledged batches, and the supervisor was killed.
With `nodes/` unmounted, the next `up` served the model of the resize under the same cluster id.

**Cause.** The marker that excuses an empty `nodes/` was removed only once every node was healthy.

**Fix.** `up` removes it while it waits, as soon as a node has data.

**Test.** `test_empty_nodes_directory_is_refused_after_an_unfinished_first_start`.

**Cost.** Deleting only `nodes/` after a failed first start now needs `--accept-lost-commits`.

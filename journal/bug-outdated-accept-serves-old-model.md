# `up` served a restored copy before it refused an outdated id

**Found by** a model testing the runbooks. A cluster had accepted a loss, and a copy of it was restored and started with the id of `cluster.toml`. `up` exited
with 1, but had by then acknowledged batches at old versions under the unchanged id.

**Cause.** The ids were compared only once the cluster was ready.

**Fix.** If the logs have a later id than `cluster.toml`, `up` refuses that first id before it starts a node.

**Test.** `test_acceptance_with_an_outdated_id_is_refused`.

**Cost.** None.

**Open.** Any other wrong id is still refused only after the start, because a server may know a later id than the logs. `node` ignores a wrong id.
Starting on private gateway ports, as a resize does, has not been tried. See `test_acceptance_with_an_unknown_id_starts_no_gateway`.

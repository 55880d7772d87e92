# `up` deleted the data directories of another cluster

**Found by** a tester (a model), which started `up` once with the `nodes/` volume of another cluster.

**Symptom.** If either cluster had shrunk, the other lost the servers with the removed names, and with them all its checkpoints.

**Cause.** Only a node checked a directory's identity. The supervisor deleted directories by name, and adopted the `configuration` file of any directory with a controller's name.
Reading showed the same mistake in four more actions: `up` and `down` killed whichever process held a directory's lock, a resize deleted every node's directory, `confirm-move` and the supervisor rewrote `origin`, and
an acceptance opened the logs.

**Fix.** `CheckDirectoryOwner` is the node's identity check without the model. All these actions pass it, through `tools/launcher/node_directories.h` or `LoadConfiguration`. If most directories are foreign, `up` fails before it changes anything.
It does not fail for one: a damaged `identity` is an ordinary fault, and the cluster starts without that node.

An identity does not show that a directory is no longer needed. If `nodes/` is restored from before a removal, the removed servers may have the only checkpoints. So the supervisor deletes them only after the cluster has recovered without them.

**Cost.** None measured. **Limit.** A copy of a cluster has the identity of its original.

**Test.** `tests/system/test_foreign_directories.py`.

# A server with the `model/` of a second `init` was healthy, and gave wrong scores

Found by a model testing the operator's tools.

**How it showed.** One host's `model/` was restored from a second run of the same `init`. Before the first batch, every node was `healthy`, and scores were wrong by up to 0.6.

**Cause.** The partitioner's result varies between runs. The fingerprint hashes the sum of the parts' digests, on purpose: it names the model, whatever its partitioning. Nothing else compared the assignment.

**Fix.** The handshake compares a hash of the parts' digests in their order. A host with another assignment is refused by its peers. The fingerprint in data directories, archives and histories is unchanged.

**Test.** `test_a_server_with_another_assignment_is_refused`.

**Cost.** None; it is part of protocol version 3.

# `up --servers` dropped the replicas and the snapshots

**Found by** a tester (a model), which started a cluster of 2 partitions x 3 replicas with `--servers 7`.

**Symptom.** It became 7 x 1, so any server's failure stopped scores, and the automatic snapshots were deleted.

**Cause.** If the replicas did not divide the servers, `up` planned as for a new cluster, whose replica count falls until it divides them.

**Fix.** `ChoosePartitionCount` keeps the replicas if they divide the servers, as documented, and otherwise the partitions. If that would leave a group without a spare, it takes fewer partitions with at least the old replicas.
Unequal groups have no replica count to keep, so they keep the partitions: groups of 1 and 2 had become 4 x 1 with `--servers 4`.

**Cost.** None.

**Tests.** `test_server_count_alone_lowers_no_replicas_and_keeps_the_snapshots` and `test_too_few_servers_for_the_partitions_keep_their_spares`.

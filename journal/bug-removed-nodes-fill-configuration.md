# Removed nodes filled the configuration

Found by a model testing the known issues.

- **How it showed.** After about 1,800 servers had come and gone, a cluster of six nodes could add none.
- **Cause.** A removed node kept its zone, host and ports in the configuration, which has 108 KiB.
- **Fix.** Above that size, the entry of a name that has left has only its id, name, role, partition and change number: about 25 bytes. They refuse its certificate and its name, and make it exit with 78.
  Only cluster version 5 lets a configuration grow that far, so 622ba7d2 never sees such an entry, and the encoder needs no version. The serial numbers for etcd are in the cluster file, as before.
  A cluster file that learns of a node only then gives it the host `removed.invalid`. An empty host would have made `cluster remove --deployment` delete `hosts/` itself.

| Option | Outcome |
|---|---|
| Drop the addresses when the space is needed | Chosen. A small cluster reaches its 4,096 ids. With 400 added nodes present, about 3,000 removed ones fit. |
| Packed columns, of about 6 bytes a node | Not built. Every reader and the JSON form would change, and the limit on ids would remain. |
| Reuse ids | Not built. Stored views, witnesses and late messages name nodes by id, and each would need a generation. |

- **Tests.** `RemovedNodesUseUpOnlyTheirIdsFromClusterVersion5`, `EarlierIdOfAMovedServerKeepsItsAddress` and `test_removed_nodes_do_not_fill_the_configuration`, which also restarts a removed node and the whole cluster.
- **Cost.** The documented limit of 4,096 ids stays.

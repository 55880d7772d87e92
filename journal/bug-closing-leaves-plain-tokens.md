# Closing a deployment left plain tokens on a host without a gateway

Found by a model testing the operator's tools.

- **How it showed.** A gateway of `622ba7d2` had been removed from a controller's host. After the steps that close the deployment, that host still had the valid admin token, and `replace` copied it again.
- **Cause.** `neurocut credentials` wrote the hashes only for present gateways, and a removal deletes only the node's key and certificate.
- **Fix.** It overwrites the token files of every host directory that has them. Deleting them would not do, since a copy to the host deletes no file.
- **Test.** `test_plain_tokens_of_a_removed_gateway_are_overwritten`, which failed before. In the tester's script, both files now give 401.
- **Cost.** None. A host that has left the cluster keeps its files, so the third step, which rotates the tokens, still applies to it.

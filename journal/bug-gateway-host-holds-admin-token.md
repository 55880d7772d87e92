# A gateway's host has the admin token in plain text

A model that checked the known issues against the promises found it.

- **How it showed.** `hosts/HOST/credentials/admin.token` of a gateway's host had the admin right. So had every backup of the most exposed machines.
- **Cause.** Gateways compared plain tokens.
- **Fix.** They compare SHA-256 digests, and their files have `sha256:` and the digest. A token has 256 random bits, so a salt or a slow hash would add nothing.
  Gateways forward scores over links, and so need no token of their own. They still read plain tokens, for deployments of earlier releases.
- **Why the files keep their names.** With new names, a copy of the directory would leave the plain files on the host, and an earlier gateway would go on accepting a removed token from them.
  `:` is no token character, so an earlier gateway refuses to start instead of accepting the hash as a token.
- **Tests.** `test_files_of_a_gateway_host_grant_no_right`, which replaces the expected failure, and `test_deployment_is_closed_node_by_node`.
- **Cost.** One hash for each request; see [local-users.md](local-users.md). `bench/main-job` took the first `admin.token` that it found, and now names the clients' copy.

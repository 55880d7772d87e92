# `replace` refused the host of a removed server

**Found by** a tester (a model), which removed a server to free its machine for a lost controller.

**Symptom.** `the cluster already uses host`, although no node was on it.

**Cause.** The layout id hashes the failure domains of the first configuration, with its removed servers. Moving a server to the host of a removed one would have changed that id, so the command refused every such host.

**Fix.** The removed nodes get the old host's name. A swap of two names changes no failure domain.

**Cost.** None.

**Test.** `test_host_of_a_removed_server_replaces_another`.

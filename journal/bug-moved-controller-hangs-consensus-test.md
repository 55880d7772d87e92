# A moved controller hung the consensus tests

- **Found by** a full run of the tests, before any release had it.
- **Symptom.** `consensus_test` used one core until its timeout.
- **Cause.** `Topology::SetHost` numbered the failure domains again for any node. That searches for the last server, and the topology of those tests has only controllers. A real cluster always has a server.
- **Fix.** Only a server's host affects the failure domains, so only it causes the numbering.
- **Test.** `EtcdConsensusTest.ColdStartsFromAMemberThatJoinedBySnapshot`.

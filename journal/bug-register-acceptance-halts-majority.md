# An acceptance that only etcd had halted a majority of the controllers

Found by a model reviewing [the previous fix](bug-lost-acceptance-halts-present-majority.md).

- **How it showed.** A loss was accepted, and the controllers stopped before the next commit. In a later cold start, that register was the seed, and a log had
  later commits. Heartbeats copied its head before etcd could be read. Every controller that then read etcd exited and asked for an empty disk.
- **Cause.** The register's accepted loss halted a controller without a comparison with the other logs.
- **Fix.** `CompareDecision` counts such a register as diverged, so a majority restores it from its logs. A restored register continues above the dropped
  acceptance's epoch, so `IsExcludedByLoss` checks the acceptance that a record has copied, and not the record's epoch.
- **Tests.** `test_seeded_acceptance_without_a_record_does_not_halt_the_present_majority`, `test_commits_that_return_in_a_cold_start_after_an_acceptance_halt_no_controller`,
  `RestoresARegisterWhoseAcceptedLossExcludesTheMajority`, `AcceptedLossInTheRegisterAloneDoesNotHalt` and `RejectsAnAcceptedLossThatARestoredRegisterHasDropped`.
- **Cost.** The acceptance is dropped, and the commits that it gave up are kept. If a server or gateway knows it, the cluster stops until another acceptance.

# A rollback handed the service to servers that could not reach each other

Found by the simulation's admin actions during partial faults: `--admin --seed 320148`.

- **How it showed.** A rollback without `--allow-downtime` was followed at once by a recovery of all servers, and no gateway answered a probe within 1 s.
- **Cause.** When half of each group restores the snapshot, servers outside the view are preferred. That included those that are outside for their broken links.
  After the commit only they held the state, and the view policy removed them again.
- **Fix.** Only servers that the view policy has chosen restore the snapshot.
- **Test.** `AdminTest.RollbackAboveTheMemoryLimitRestoresOnlyServersThatReachEachOther`. Without the fix, each of 16 seeds has a recovery.
- **Cost.** If a group has only one such server, that rollback is refused unless downtime is allowed. A broken link that no node has used is still unknown.

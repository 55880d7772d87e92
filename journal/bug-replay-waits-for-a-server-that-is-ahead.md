# A replay waited for a server that could not copy its state

Found by the simulation's random faults: seed 204220 on d0b46ca.

- **How it showed.** After a change of coordinator during a recovery, nothing was scored or trained for the remaining 57 s of some broken links, although each group had a healthy server.
- **Cause.** In one group, the healthy server had missed the restore, and held a later state than the replay. Another held the replay's state, but its links kept it out of the view.
  The coordinator took that one for a source, and waited for the copy. Only a restore lets a server give up a later state, so the copy never began.
- **Fix.** A source counts only if it reaches a member that is not ahead of the replay. Otherwise the recovery starts again.
- **Test.** `LastingFaultTest.ReplayRestartsIfTheOnlyConnectedMemberIsAheadOfIt`. With this change on d0b46ca, the seed recovers after 2 s.
- **Cost.** All servers load the checkpoint again.

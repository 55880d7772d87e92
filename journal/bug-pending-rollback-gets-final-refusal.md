# A rollback that could still commit got a final refusal

Found by the simulation's admin actions during faults: `--admin --seed 602286`.

- **How it showed.** While the coordinator reached no server, a new rollback got "this request_id was used for another action, at version 0".
- **Cause.** A gateway recognizes a pending reply by its reason. A rollback that had never waited for a server had an empty one.
- **Fix.** A rollback has a reason from its start. The other pending replies always had one.
- **Test.** `AdminTest.RollbackThatCannotCommitGetsNoFinalAnswer`. One of its four seeds fails without the fix.
- **Cost.** None.

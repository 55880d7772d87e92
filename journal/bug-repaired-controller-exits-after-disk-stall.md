# A controller that once had a read error exited after a later disk stall

Found by a model testing the operator's tools. It came from [the check of unreadable blocks](bug-transient-read-error-hides-log.md).

- **How it showed.** Peers had repaired the log. A stall of 12 s then ended the process, and with another controller down, the cluster.
- **Cause.** The check took any 5 s without progress for a block that no peer has.
- **Fix.** It is skipped while a write is outstanding. A controller that lags for 5 s for another reason still exits once.
- **Test.** `LogReplicaTest.StalledWriteAfterATransientReadErrorCausesNoHalt` fails without the fix.
- **Cost.** None.

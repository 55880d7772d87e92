# A controller that once had a read error exited after a later disk stall

Found by a model testing the operator's tools. It came from [the check of unreadable blocks](bug-transient-read-error-hides-log.md).

- **How it showed.** Peers had repaired the log. A stall of 12 s then ended the process, and with another controller down, the cluster.
- **Cause.** The check took any 5 s without progress for a block that no peer has.
- **Fix.** It is skipped while a write is outstanding. Any other lag of 5 s still caused the exit, so the check now scans the file that has become readable.
  The controller exits only if that file has a record, or a segment's lifetime, beyond its complete log. Otherwise the file can be trimmed again.
- **Tests.** `StalledWriteAfterATransientReadErrorCausesNoHalt` and `LagAfterARepairedReadErrorCausesNoHalt` fail without the fix.
- **Cost.** Log writes wait once for the scan of one file, on a controller that lags already.

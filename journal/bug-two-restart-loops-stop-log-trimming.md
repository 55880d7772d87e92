# Two servers in restart loops stopped the trimming of the log

Found by a model testing the core, after [the fix for one such server](bug-restarting-server-stops-log-trimming.md).

**How it showed.** Two servers joined the view and crashed in turn. No log file was deleted in 100 s.

**Cause.** The fallback advanced only if every recent member of the view was reporting when a checkpoint completed.

**Fix.** The coordinator keeps the highest version that each server has cleared, which stays true while the server is absent.

**Test.** `LongFaultsTest.LogIsTrimmedWhileTwoServersRestartInTurn`.

**Cost.** Eight bytes for each server in the coordinator.

# `ok-to-stop` allowed the stop of a group's only running server

**Found by** a tester (a model), which drained one server of three and killed the other two.

**Symptom.** The command allowed the stop of the standby, which was answering every score.

**Cause.** The check skipped the nodes that are not active, also among those to stop.

**Fix.** A running node in any state may stop only if enough active ones of its group remain healthy. A healthy active server also shows that the partition's checkpoints have their copies without the standby.

**Cost.** A standby cannot stop while its group is short of healthy servers.

**Test.** `StandbyMayStopOnlyWhileItsGroupDoesNotNeedIt`.

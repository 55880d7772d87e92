# Wrong gradients stayed if the corrupt server lost its disk

- **Found by** a model that read [the fix of an earlier bug](bug-omission-test-depends-on-a-checkpoint.md), and shown in the simulator.
- **Symptom.** All nodes ended during the replay after a memory error, and that server returned with an empty disk. The cluster loaded the newest checkpoint, with the wrong step.
- **Cause.** Only that disk and the coordinator's memory knew that a replay was due.
- **Fix.** The coordinator first commits an empty step with `has_unverified_steps`, and a successor that reads it replays from the fallback. The first record after a finished replay clears it.
  It was thought that a group without an intact server can commit nothing. An empty step needs no server, if it keeps the last record's view.
- **Tests.** `LossOfTheCorruptServersDiskKeepsNoWrongGradients`, which was an expected failure, and `SuspicionOfASoleReplicaIsCommittedBeforeTheReplay`.
- **Cost.** The replay starts one commit later, and a takeover just after it repeats it. A server whose disk is lost before any coordinator has committed its report leaves no evidence, [like one that ends before its scan](bug-paused-server-keeps-wrong-gradients.md).

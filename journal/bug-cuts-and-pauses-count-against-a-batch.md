# Overlapping cuts and pauses got a valid batch refused

Found by the simulation's random faults: seeds 206437 and 208951 on d0b46ca.

- **How it showed.** A valid batch got 503, as if the servers could not compute it.
- **Cause.** For over 10 s, each attempt failed for a reset link, a pause or a restart. `FailureClassifier` counted each failure of a group's last server like a crash.
- **Fix.** [That for pauses in turn](bug-last-view-member-pause-stops-scores.md): if a failed process reports again, the batch is only deferred. With that change alone on d0b46ca, both seeds pass.
- **Test.** `FailingServerTest.OverlappingPausesAndCutsRefuseNoBatch`. On d0b46ca, 5 of its first 40 seeds fail. Now none of 900 does.
- **Cost.** None beyond that fix.

# Wrong gradients stayed if the restore after a diverged partial replay was interrupted

Suspected by a model that read the recovery, and then shown in the simulator. It was not run on real processes.

- **How it showed.** A server committed a wrong step and ended before its scan. A partial replay on a lagging replica diverged, and a replay from the fallback began. That replica then ended too, and another returned
  with a checkpoint of the wrong step. The cluster went on with the wrong digest in 12 of 16 runs. No run looped.
- **Cause.** Only a flag in the coordinator's memory preferred the fallback, and the start of the first restore cleared it.
- **Fix.** The divergence now counts as unverified steps. The coordinator commits `has_unverified_steps`, and [only a replay from the fallback](bug-unavailable-fallback-keeps-wrong-gradients.md) clears it.
  Keeping the flag until the replay ends was not built: it would outlast neither the coordinator nor an unavailable fallback.
- **Tests.** The two interrupted cases of `DivergedPartialReplayTest` fail without the fix. With it, all three cases passed 8 seeds, of which CI runs 2.
- **Cost.** After such a divergence, service stops while the fallback is unavailable.
- **Not covered.** The loss of the coordinator between the divergence and that commit, and a full replay that diverges without an earlier suspicion: it still starts at the newest checkpoint and commits none.
  Both need a corrupt process that ends before its scan, a [documented limit](../docs/failures.md#memory-errors).

# Wrong gradients stayed if the fallback was unavailable for a moment

Suspected by a model that read the recovery, and then shown in the simulator.

- **How it showed.** After a memory error, no running server had the fallback. The cluster replayed from the newest checkpoint, cleared `has_unverified_steps`, and kept a wrong digest for good, although the fallback returned.
- **Cause.** The suspicion only changed the order of the two checkpoints. A stopped holder or a stalled disk was enough to skip the first. If neither was available, training went on, and the fallback could pass the wrong step.
- **Fix.** Such a replay starts only at the fallback. Until then nothing commits, so scores are refused and the fallback cannot advance, and exports and rollbacks get no confirmation of the scrub.
  A partial replay that diverges is evidence of a memory error too, so it [counts as such a suspicion](bug-diverged-partial-replay-keeps-wrong-gradients.md).

| Option for a fallback that stays lost | Verdict |
|---|---|
| Use the newest checkpoint once every server has reported without a copy | It keeps wrong gradients silently. Not built. |
| Serve the state in memory meanwhile | It serves a suspected model without a limit, and the log cannot be trimmed. Not built. |
| Stop until the controllers have `--accept-lost-fallback VERSION` | Chosen, as for [omitted batches](bug-bit-flip-replay-omits-batch.md). The version keeps a leftover option from covering a later loss. |

- **Tests.** The three cases of `UnavailableFallbackTest` fail without the fix. `test_replay_after_a_memory_error_waits_for_the_fallback` (manual) shows the wait on real processes, with the marker file in place of a flipped bit.
  `test_option_covers_only_the_fallback_that_it_names` (manual) runs the option through `up`. Its first draft deleted the only server's older files, and with them the newest checkpoint, which is an increment on them. The option cannot help then.
- **Cost.** A memory error beside an unavailable fallback now stops service until a copy returns or an operator acts, even if no gradient was wrong.

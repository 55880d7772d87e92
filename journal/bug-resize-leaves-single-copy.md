# After a resize with `up`, one flipped bit loses the model

A model testing the operator's tools found it.

- **How it showed.** With one bit flipped in `cluster/model/part-00000.safetensors`, all three replicas refused to start, although every checkpoint and log was intact.
- **Cause.** Checkpoints are differences from the cluster's network directory. After a resize or a restore that directory holds all earlier training, and all nodes of `up` share one copy.
- **Fix.** `up` writes `cluster/model-mirror` before the commit point, with each file's hash in its name. Every `up` reads both, and restores either from the other.
  An older cluster gets its mirror once the directory has passed the nodes' own checks.
- **A regression.** At first those checks omitted the fingerprint in the nodes' `identity`, so a damaged `model.toml` was mirrored, and then overwrote the restored file at every start.
  A model testing the fix found it (`mirror-preserves-damage`); `test_changed_settings_are_not_mirrored` shows it.
- **Tests.** The three cases of `tests/system/test_model_mirror.py` failed before the fix. The script passes.
- **Cost.** The directory's size again on disk, and two more reads of it in each `up`. The time was not measured.
- **Limits.** Nothing rereads the files while the cluster runs, so a server that restarts on a damaged file fails until the next `up`. A stored cluster without room for its mirror starts with a warning.

# A rollback under `d6211c7` got later files refused after the upgrade

**Found by** a model testing the clients. `train` refused a growing file that was first trained after the rollback, even with `--assume-no-rollback`.

**Cause.** That release kept no versions for expired batch hashes, so such a producer's state is `unknown`, which `train` treated like `some`.

**Fix.** For a part of an earlier release, the option now covers `unknown`, and a part that this release appended replaces it. Neither counts if a later part is undone.

**Test.** `test_assume_no_rollback_covers_unknown_versions`. A proxy supplies the state, because expiry takes 5 minutes.

**Cost.** The file needs the option once, because the cluster has no evidence either way.

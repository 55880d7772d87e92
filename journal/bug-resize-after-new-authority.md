# A resize brings back removed credentials

Also `interrupted-resize-restores-authority`. A model testing the new `neurocut credentials` found both.

- **How it showed.** After a shrink and a new authority, a growing cluster could not start. And `credentials` after an interrupted resize was undone by the next `up`.
- **Causes.** A resize reused any certificate that it found, also that of a server which an earlier resize had removed. And it takes the credentials before its commit point.
- **Fix.** Every added server gets a new certificate. For a cluster of `up`, `credentials` takes the data directory's lock, and refuses while a resize is unfinished.
- **Tests.** `test_resize_does_not_revive_keys_of_the_old_authority` and `test_local_credentials_wait_for_a_stop_and_for_an_interrupted_resize` in
  `tests/system/test_credentials.py` failed before the fix. Both scripts pass.
- **Cost.** `credentials` needs such a cluster to be stopped, as the procedure already said.

# The fallback checkpoint stops advancing, so no log is trimmed

A model testing disk faults found the first cause, and a model reviewing the code the second. Both scripts have this name.

- **How it showed.** Checkpoints completed, but the controllers' logs grew without bound: with one replica on a full disk, or with a change of coordinator during every scrub.
- **Causes.** The fallback needed a copy on a member of each group, and remote replicas did not count. And the candidate that awaits its scrub was only in the coordinator's memory.
- **Fix.** A writer reports the checkpoints that its present memory has sent to remote replicas, and its scrub covers them. Any remote copy would not do: it may come from memory
  that was found corrupt since. The candidate is now part of the record.
- **Tests.** The two `LongFaultsTest.LogIsTrimmed*` cases in `tests/simulation/long_faults_test.cc` failed before the fix. Both scripts pass.
- **Cost.** One more checkpoint id in each record while a scrub is awaited.

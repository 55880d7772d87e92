# `archive --follow` exited in a cold start of over a minute

Found by a model testing the [fix for cold starts](bug-archive-exits-during-cold-start.md).

- **How it showed.** Started before any gateway had read a version, the command exited with 1 after 61 s.
- **Cause.** `WaitForClusterId` applied the timeout of runs that do not follow.
- **Fix.** A following run has no deadline there.
- **Test.** `test_following_run_outlasts_the_timeout_of_a_cold_start`.
- **Cost.** None.

# `archive` exited at once during a cold start

Found by a model rerunning `test_retained_log_leaves_space_to_lower_its_limit`, which failed in 2 of 10 runs on a busy machine.

- **How it showed.** After a second, the command failed with "no majority of controllers answered this gateway in time".
- **Cause.** A gateway names its cluster only after its first version. The request that awaits it was not retried, unlike the run's later ones.
- **Fix.** It is retried for 60 s.
- **Test.** `test_run_waits_for_a_cold_start` fails without the fix.
- **Cost.** Without controllers, the error comes after 60 s.

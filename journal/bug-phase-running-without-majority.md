# The phase was `running` without a majority of controllers

Found by a model testing the operator's tools.

- **How it showed.** With only the coordinator running, scores got 503, but the status said `running` and `neurocut_cluster_is_running` was 1.
- **Cause.** The gateway reported `blocked` for a stale version, but not for an absent one. The metric used the coordinator's phase unchanged.
- **Fix.** Both use the condition of `is_fresh`. A detail from the coordinator, such as a full log, is kept.
- **Test.** `test_phase_is_blocked_while_only_the_coordinator_runs`.
- **Cost.** None.

# Behind a round-robin proxy, an admin command never reached the healthy gateway

Found by a model testing the fix of `interrupted-rollback-commits-late`, which had caused it.

**How it showed.** With one of two gateways cut off from the cluster, `training pause` through nginx timed out.

**Cause.** Each attempt was a status request and then the action, so the proxy sent every action to the same gateway. That one held it for 10 s.

**Fix.** After a failure the command resends with the version that it has, and reads a new one only after a 504. A gateway that reaches no majority of the
controllers answers 503 after 1 s, without forwarding the action.

**Test.** `test_command_passes_a_round_robin_proxy_with_one_broken_gateway` in `tests/system/test_admin_requests.py` fails without the fix.

**Cost.** A silent gateway that is next in the list costs 7 s instead of 3.

# A silent gateway or HAProxy made a rollback start again for ever

Also `haproxy-rollback-never-completes`. Found by a model testing the admin actions, and by one testing against outside specifications.

**How it showed.** `rollback --allow-downtime` caused one outage after another, and never committed.

**Cause.** The coordinator abandons a request that is not resent for 10 s. After each 504 the command moved to the next URL, and waited 15 s
for a silent one. HAProxy put the admin paths behind the readiness probe, which the rollback's own downtime fails.

**Fix.** The command stays with a gateway that answers 504, and leaves a silent one after 7 s, or 3 s if it does not answer the status. The HAProxy
example sends the admin paths, the status and the metrics to any live gateway.

**Tests.** `test_command_stays_with_the_gateway_that_reports_progress` in `tests/system/test_admin_requests.py`, and
`test_status_and_admin_paths_pass_while_no_gateway_is_ready` in `tests/system/test_proxies.py`. Both fail without the fix.

**Cost.** None.

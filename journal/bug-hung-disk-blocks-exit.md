# A node whose disk hung did not exit on `SIGTERM`

A model testing the gateway found it. Servers and controllers had it too.

**How it showed.** The gateway drained its connections, and then stayed until it got `SIGKILL`.

**Cause.** The event loop joins its job threads when it stops, and one of them was syncing the witness file.

**Fix.** After 3 s the process says so and exits without the job, with the status that it would have had. Its files already tolerate `SIGKILL`. The same applies to a node that stops with an error.

A tester found that this also ended a gateway that had stopped only to start again after an accepted loss. That one now keeps waiting, and a signal ends it at once
(`test_gateway_with_a_slow_disk_outlasts_an_acceptance`). The exit also skipped storing that the node was replaced, which now gets one more second
(`test_replaced_node_with_a_hung_job_stores_its_replacement`).

**Test.** `test_node_whose_disk_hangs_exits_on_sigterm` in `tests/system/faults/test_controller_recovery.py`.

**Cost.** None measured. If the kernel holds the thread in an uninterruptible wait, the process cannot be reaped before that ends, as after `SIGKILL`.

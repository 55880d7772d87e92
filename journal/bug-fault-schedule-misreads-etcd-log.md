# The fault schedule took a warning for an etcd member's state

Found by a model testing the promises. The bug was in the test, not in the product.

**How it showed.** `test_promises_hold_under_faults` with seed 1 timed out while it waited for healthy nodes, in 2 of 5 runs on a loaded machine.
Every status showed only healthy nodes, and commits went on.

**Cause.** The schedule also requires that each controller's last log line about etcd says `voting`. A coordinator that was cut off for just over 10 s logs
`still repeating a call of the register: etcd: the request timed out`, and its member keeps voting. The pattern took `the` for the state.

**Fix.** The pattern matches only at the start of a message. Every state, and every failure of the member, is still logged there, so the condition is as strict.
The timeout's message now lists the voters. No limit, timing, workload or seed changed.

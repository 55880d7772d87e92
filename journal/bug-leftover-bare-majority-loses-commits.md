# A leftover `--accept-bare-majority` lost acknowledged batches

Found by a model testing the known issues.

**How it showed.** The option stayed in the controllers' commands. After a later power failure, an empty controller and a lagging one started without the third, which alone had ten acknowledged batches.

**Cause.** The option was a flag. It applied to the first cold start of every process.

**Fix.** It takes an **outage id**, which the waiting controllers log. The id is a hash of which controllers are present, whether each disk is empty or damaged, and a random nonce that is stored with each etcd member.
A restart keeps the id, and the start of any of those members changes it. The proposer compares it with the disks that have promised. Without a value the option has no effect, so an old service file still starts its node.

Only the chosen option was built.

| Option | Outcome |
|---|---|
| Keep the flag, and record on each disk that it was used | The controller that was absent has no record, and neither has an empty disk. Those two then start a second time. |
| The same, but only after a wait without the flag was recorded | It keeps the old runbook. But a flag that was added to the service file of a running controller accepts that controller's next outage. |
| Name the newest generation | The absent controller still has that generation. Generation numbers also repeat after a restore. |
| Include the promised ballot | Every restart proposes a higher one, so the id would be outdated before it is used. |
| Include the register's revision | A member that still runs reports no copy, so its restart would change the id. |

**Limits.** The id recurs if every controller's `gate` file is damaged twice. All controllers are then present, and the logs restore the register, as they do without any option if `etcd/` is missing.

**Tests.** `BootstrapProtocolTest.LeftoverAcceptanceLosesNoWrite` keeps the option through random faults in 300 simulated clusters. `test_leftover_bare_majority_option_loses_no_commit` repeats the same outage on real processes.

**Cost.** The controllers must wait once, and be restarted. Each further cold start of a bare majority, as for `--accept-lost-commits`, needs a new id.

# A controller gave up its working etcd member just after another controller had failed

Found by a model testing the fixes of controller recovery. No release has the bug.

**How it showed.** The member of controller-2 had started on a slow disk. Controller-0 was paused just as that disk recovered. Controller-2 ended its member to shorten the
election timeout, and waited for a cold start, which needs all three. Nothing committed and every score got 503 until controller-0 returned.

**Cause.** The replacement required all members to work, but a failed controller's last report counts for 2 s.

**Fix.** The replacement is removed, with its disk probe. Fresh reports would only have narrowed the window: a failure during the rejoin has the same effect.
Closing it needs a second member on one controller, with its own ports, that is promoted before the first ends. That was not tried.

**The same mistake elsewhere.** A requested cold start stopped a working majority after 1 s, on reports of up to 2 s ago. It now needs reports that echo a time after the
decision. A failure during that cold start still stops the cluster until the controller returns, but it is requested only where no other step lets a controller rejoin.
This was found by reading, and shown only in a unit test. The other paths end a member only if it has stalled, or if no majority works.

**Tests.** `test_disk_that_recovers_as_another_controller_fails_costs_no_quorum` and `RequestedColdStartTest.KeepsTheMemberIfAControllerHasJustFailed` fail without their fixes.

**Cost.** [Failover stays slow](bug-slow-fsync-stops-commits.md) after slow disks recover, until the controllers are restarted in turn. A long election timeout no longer makes a controller
`lagging`: it would never end by itself, and that restart waits for healthy nodes.

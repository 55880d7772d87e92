# A pause between two clock readings ended the coordinator

Found by a model testing pauses, with a preloaded library that chose the instant of a `SIGSTOP`.

**How it showed.** The coordinator ended with `SIGSEGV` after a pause of 3 s.

**Cause.** `ReplicaTracker::FindStatus` read the clock in each call. A dozen callers checked one result and dereferenced a second, which was null if the report had expired in between. The simulation could not show it, because a controller's clock stood still within an event there.

**Options.**

| Option | Outcome |
|---|---|
| Keep the pointer in each caller | Rejected. Many checks are indirect, such as `HasWorkingDisk` before `FindStatus`, so the next caller would repeat the mistake. |
| One time for each event in the event loop, for all roles | Rejected without a trial. Servers and gateways time their slices and passes within events, and a gateway's clock is read by its HTTP threads. |
| One time for each event on controllers | Chosen. A controller computes little in an event. An earlier time is safe for ages: a record's timestamp need only precede its commit, and a reply's age need only be measured after the request arrived. |

**Fix.** `FailureDetector::FixEventTime` holds the time for each of the controller's three entry points.

**Tests.** `ClockJumpTest` advances a node's clock by up to 5 s at a random reading within an event, 60 times for each role and seed, under load and admin actions. Servers and gateways pass it with a running clock, but so did controllers: a random jump rarely falls between a check and its use.
So `CoordinatorClockJumpTest` forks the simulation at each of 1,000 consecutive readings during a snapshot. Without the fix, it crashes with one of its three seeds.

**Cost.** None measured. Controllers read the clock less often.

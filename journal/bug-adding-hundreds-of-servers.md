# Adding 500 servers never committed on few cores

Seen once by a model testing the limits.

**Causes.** `AssignPartitions` compared every remaining server with every member of a group, for each new server, on the coordinator's event loop. We infer that this cost the coordinator its role each time.

Without that, growing from 960 to 1,460 processes on four cores committed, but only about 25 servers became active in 240 s. `up` started two at a time, and each activation is a change of the configuration,
which crosses every link and moves some of them.

**Fix.** The assignment counts each zone's and host's servers once. `up` starts a 32nd of the nodes at a time, if that is more than half of the cores. A ready server waits until half of the running new servers are ready,
for at most 30 ms times the servers.

**Test.** `ServersThatLoadInTurnBecomeActiveInFewChanges` needs 22 changes for 24 servers without the wait. The assignment's speed has no test. The real case then took 12 activations and 5.5 minutes, in one run.

**Cost.** Beside slower new servers, one of 1,000 becomes active up to 30 s later. It holds the state meanwhile.

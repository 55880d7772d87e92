# A lost group of a large cluster never recovered on few cores

Seen once by a model testing the limits. It repeated with 960 server processes on four cores: after one group of 24 was killed, the cluster had not recovered after 140 s.

**Cause.** Reloading 960 partitions starved the controllers, so the coordinator changed every 2 s. A restore reaches the servers over a second or more. Each new coordinator first named the head's state,
so the servers that had restored the checkpoint copied that state back from the others. The next restore made them load again: one did so seven times in 85 s.

**Fix.** In a large cluster, a server that is out of sync gets no sources while some partition has no server in sync. It so keeps what it has restored.

**Test.** `TakeoverDuringARestoreMakesNoServerLoadItsPartitionAgain`. The real case then recovered after 33 s, through nine takeovers, in one run.

**Cost.** While a whole group is down, returning servers of other groups do not catch up. The takeovers themselves remain on such a machine.

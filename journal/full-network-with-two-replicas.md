# The full network with two replicas

## The questions

The full network has run once, with one replica and e6a0ecc. It refused 74% of the scores at 1x. Its 1.5 TB for each replica fit no single machine.

1. Does it hold 1x for five minutes with both pauses, now that a request is no longer split among seven threads and every request can be hedged?
2. Do its scores and steps take longer than the stand-in's, and where?

The smallest cluster with some memory to spare has 128 servers of 8 cores and 32 GB, as 64 partitions of two replicas.

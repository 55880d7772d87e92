# The step commit

## Problem

A step must become visible whole or not at all, on hundreds of servers, several times a second, while
any node may pause or lose its disk. Weights can be recomputed and training rows cannot.

## Choices

These were reasoned, and the alternatives were not built unless a figure is given.

**Who writes the log.** The first plan had gateways write segments to the controllers, and the
coordinator pick durable ones. That leaves orphans when a gateway dies, needs a rule for collecting
them that cannot race with a late submission, and logs duplicates. Instead the coordinator writes each
step's batches while the servers compute them. A segment then belongs to exactly one version, so
trimming is a comparison of numbers. The price is that the coordinator sends each row to four peers and
one server: about 120 MB/s at 160,000 rows a second. One 8-core test machine sent 441 MB/s.

**No commit message.** A server promotes its staged step when any pass or directive names it. One
staged slot is enough, because a later attempt on the same base proves that the earlier one lost.

**Empty steps skip the servers.** Records name a state as well as a version. An idle cluster of 1,000
servers thus commits ten times a second with no message to any of them, and replay skips such steps.

**Records are never withdrawn.** etcd decides before any record leaves the coordinator. So a
controller may take records from anyone in any order, one repair mechanism serves lost messages, damage
and empty disks, and a heartbeat can double as the publication and as its acknowledgement. Making the
controllers' own logs the consensus would have removed etcd, and brought back log truncation.

**Version reads need no fsync.** A record is already durable in etcd, and a restarted controller reads
etcd before it answers. Only acknowledgements of batches wait for the controllers' disks.

**The view is advice.** A server declines whatever names a state that it lacks, so no result depends on
the view being right. That is why gateways can route around a suspect with no agreement.

**Every server checkpoints.** Two holders for each partition would write less, but after a power
failure the other eight of ten replicas would queue for those two disks.

**Probes on demand.** Heartbeats from 1,000 servers at 20 Hz would cost the coordinator over a core on
the test machines. Reports are slow instead, and a late attempt triggers direct probes.

## What went wrong

- A client that had sent a batch once got `duplicate: true`, because its gateway had resubmitted the
  batch to a new coordinator. `verify` caught it on the first run with a paused coordinator. The
  gateway now answers 504 in that window, and the client's own resend gets the duplicate.
- 400 server processes on a saturated machine collapsed: grid routing sent 16,000 frames in each
  exchange, passes piled up, retries added more, probes timed out on 394 servers at once, and
  coordinators deposed each other 16 times in 20 seconds. Four changes ended it, tested only together:
  relays for wide passes; a bound on micro-batches in flight, so that they grow instead of multiplying;
  a long wait before removing a partition's last server; and election timeouts that double under churn.

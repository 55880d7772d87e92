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

## Rules for rare cases

The protocol page once listed every rule with its constants, which hid the invariants. These are the rules as of dd71d737.

### Steps

| Case | Handling |
|---|---|
| No batch is waiting | Empty steps commit, without the servers. They prove that the state is still the newest. |
| A producer's batches exceed their `max_step_rows` | The rest keep their position in the queue, and other producers fill the step. |
| An attempt fails because of a server that it [cannot replace](../docs/protocol.md#late-servers) | The step is repeated whole, and an empty step commits meanwhile. Each further failure in a row halves it. |
| An attempt is much too slow | An empty step commits if it makes progress. It is retried with fewer batches, unless only its preparation remains, and advances. |
| One batch takes long | It stays whole in its segment, and runs as many passes. Servers report their progress in their status, and empty steps commit meanwhile, also during its preparation. The coordinator copies its segment into a new one before that expires. |
| A row is over the work limit, or a batch over its [work budget](../docs/api.md#limits) | The record rejects the batch, and its producer is throttled to one batch a step. If the batch has added gradients, a new attempt repeats the others. |
| A step exceeds a server's [memory budget](../docs/operations.md#size-a-cluster) | That server drops the attempt. Several batches are split, and a single one is rejected, or gets 429 if the group is incomplete. No replayed step is dropped. |
| The old values of earlier steps leave too little of that budget | The server drops the attempt, and reports its history as full until half of them have expired. No step starts meanwhile, in a replay either. |
| A controller lacks a segment of the running step, as after a disk replacement | The coordinator's heartbeat lists the segments, and each controller fetches and confirms them. If a majority has not done so 1 s after the preparation, the gateway writes the batches again. |
| A waiting batch's [segment expires](../docs/disk-formats.md#the-log), or no controller has it | The gateway writes the batch again. |

### Supervision

| Event | Response |
|---|---|
| A server stalls an attempt: it is silent, or much slower than the others | It leaves the view, if its group has a responsive standby. A [late server](../docs/protocol.md#late-servers) stalls none unless its group needs it for a commit. The step is repeated only if its passes cannot be. |
| A link between two servers stalls an attempt | One end leaves the view, preferably one with another broken link. A broken link never counts against the batches, and neither do the stalls before it. |
| A message of an attempt is lost | The attempt is repeated. Its timeouts grow while attempts keep failing. A gap in a view member's numbered reports restarts the count of stalls. |
| A server's reports keep having gaps | It leaves the view, unless its group has no replacement, a gateway reaches no other member, or most servers have gaps. In the last case, a better connected controller [takes over](../docs/protocol.md#election). |
| A removed server returns during a long step | The empty steps name it, so it scores. It trains again after that step. |
| The log takes 70% of its own size plus the free space, or its index 70% of the memory limit, on so many controllers that no majority has less | Gateways refuse batches with 429. At 85%, only checkpoints and admin actions commit until the fallback advances, so scores become stale. |
| The [retained log](../docs/audit.md#keep-an-archive) would not fit its disk, on as many controllers | The same shares apply to up to 100 MB of it, so batches get 429 below 43 MB of free space. Below 18 MB, only admin actions commit, after one step if no version is recent. |
| A server's computation fails | That server is removed. If another has failed since the last step, or it has no standby, the batches have failed instead. |
| Attempts keep stalling for 10 s | The batches have failed if three stalled while every server answered, or if all replicas of one partition have failed three times. Failures that leave a replica of each partition never count. Before a group's failures count, the batches move to the end of the queue, and none starts for 10 to 60 s. One failure of the group restarts that interval. After a second, or if a failed process reports again, its failures do not count, and training resumes. Otherwise the stalls are counted again from zero. |
| The batches have failed | The step is bisected. The batch that fails alone gets 503 with the error, in an empty step, and so do its producer's batches for 10 s. |
| A link stays broken, or a disk hangs | See [below](../docs/protocol.md#broken-links-and-hung-disks). |
| A server fails repeatedly | Its return to the view is delayed, with exponential backoff. |
| A server returns | It [catches up](../docs/protocol.md#returning-servers). It is in the view from the next step on. |
| The coordinator is silent | The next controller is [elected](../docs/protocol.md#election). It takes a new epoch by compare-and-swap, which also fences off any late write of the old one. |
| A controller returns | Its etcd member completes the [bootstrap protocol](../docs/protocol.md#bootstrap-protocol). It fetches the records, segments or applied batch table that it lacks from its peers. |
| A log write fails | The controller acknowledges nothing more, and stops with the error. If it retains its log, it first waits up to 10 s for the present limit, and applies it. |
| A log block is unreadable at the start | Peers supply it, and its file is not trimmed. If the log then lags for 5 s without progress, the block is read again. If it is readable and its file may hold a missing step, the controller stops with an error, so that its next start loads the block. |
| A checkpoint write fails | The server reports it and carries on; another server holds the copy. |
| A remote checkpoint replica is silent | The writer goes on without it, and the coordinator names the next one. A replica that reports a slow disk gets more time. |
| A partition is in no connected server's memory | [Recovery](../docs/protocol.md#checkpoints-and-recovery). |
| etcd is behind a controller's log | That controller writes its newest record to etcd, in a new epoch. Every logged record was committed. If etcd has another history, a majority of the logs must agree. |
| A commit's outcome stays unknown for 2 s | The coordinator goes on trying, but lets the others elect a successor. |
| etcd refuses a record for its size | The coordinator logs that, and resigns. |
| A node has seen commits that the controllers lack | The [history check](../docs/protocol.md#history-check) stops the cluster. |

### Lost commits

Controllers compare each other's heads and etcd's record in the same way, before those enter a log. If the later head's lineage does not reach the earlier head,
the controller with the later one looks that version up in its table, and sends the epoch's id in its heartbeats. The other waits for it.
A node that has missed 10,000 elections, or 16 under a release without that table, cannot be compared. It alone is refused until its disk is empty.
Records of `69dee94` have no lineage. Two heads are then one history if the later log has the earlier head's hash, or if one process coordinated both in one epoch, which
the first lineage entry also records. Otherwise no controller passes the check below while both are reporting.

A controller that has just started gives no pre-vote, confirms no log write and answers no version read until every
server and gateway has reported, or the silent ones count as down, or the others commit a step. So a cold start checks the reachable nodes
first, and a failover waits for nothing. With `--accept-lost-commits`, or if most controllers' directories are [copies](../docs/operations.md#moved-or-restored-data-directories), it also waits for an acceptance, or for a peer that has passed this check. Gateways ignore records of another lineage, and take a version's age only from replies with that version.

The evidence of a loss spreads in heartbeats and [stops the cluster](../docs/operations.md#lost-commits). Each controller stores it, and stays
stopped until its log has that commit or the loss is accepted. Gateways ignore a stop while a majority answers their reads. An **accepted loss** is one write to etcd, which every later record copies. It has a
new public cluster id, the first version that the log lacked, the ids of the acceptances that it replaces, and an epoch at the next multiple of 1,000,000. The option
must name the latest id that any node reports. Everything that the lost history committed has a lower epoch:

| A node that returns, at any later time | Response |
|---|---|
| A gateway that does not know of the acceptance | It starts again within its process, with the new id. |
| A server with a lost state or checkpoint | The coordinator names them. The server reloads the network, and sets the files aside. |
| A controller whose log has lost commits | It exits and needs an empty disk, once most controllers report the acceptance, or one of them and most other nodes. |
| One controller with an acceptance of another history | The cluster stops, and the operator names the history to keep. |
| A majority of controllers with lost commits, if only etcd has the acceptance | They restore etcd from their logs. The cluster stops if another node knows the acceptance. |

A client's [commit token](../docs/api.md#cluster-identity) holds a version and the id of its epoch, which the gateway looks up in the lineage. A later version than the gateway's
passes if that epoch is still committing. Otherwise the request waits for a commit, which settles it.

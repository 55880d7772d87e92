# Changing the nodes of a running cluster

## The problem

A resize stopped the cluster, exported it and started a new one, which lost the snapshots and the log, and on machines also the credentials.
A dead server's group stayed short until a person ran `replace`. The cause was the numbering: ids were positions in the cluster file, servers first, so one more
server renumbered every controller and gateway, and with them the `coordinator` and `view` of each stored record. About 60 places sized a vector or bounded a loop by the server count.

## Ids

| Option | Verdict |
|---|---|
| Renumber, and translate old records | Every stored view needs its configuration to be read. Rejected. |
| Reserve a range of ids for each role | Released clusters have no gap, and every loop would cover 4,096 ids. Rejected. |
| Append ids, and keep removed ones as tombstones | Chosen. The first configuration is the released numbering, so no stored byte changes, and the layout id and `identity` are computed from it. |

Per-node vectors became `NodeTable`, which grows on use. Rebuilding the coordinator at each change, through an election, would have needed none of that there, but each change
would then cost a takeover, the step sizer's history and the checkpoint in progress.

A repair gives the moved server a **new id** under its old name. The first plan was a generation number beside a fixed id. Then the partition of an id would depend on the time,
and every late report, view and checkpoint holder would need its generation. With a new id, `GetPartition` is constant, and a move is a removal and an addition in one record.

## Distribution

The configuration is in the admin state, which already survives trimming, log repair and rollbacks. Every record has only its number: 400 entries would be 20 KB in each
heartbeat and version reply.

The first plan had nodes fetch it when they saw a higher number. Each receiver of an id (`Prepare`, desired states, views, reports) would then have to expect an unknown one. Sending the difference on each link, ahead of later
messages, as replacement counts already were, removes that case. It also lets a controller that was restored from a backup accept an added node's evidence of lost commits, because the handshake brings the configuration.

A node therefore acts on a configuration whose commit the controllers may later lose. The coordinator commits it again, since servers may already have been deleted. If two histories
have each committed another node under one id, their nodes refuse each other, and a witness of the lost history is then not heard. That needs lost commits with every witness unreachable, and changes in both histories.

The limit was first 256 KiB. The test of the largest record showed that the register had 119 KB left, so it is 108 KiB, and entries of first nodes omit their addresses.

## Draining

No new copying mechanism was needed. The inventory does not count an outgoing server's copies, and the planner treats its disk as failed, so the existing rules replace them
while they are still readable. The failure domains follow the *active* servers. With all members, a joining server in a new zone that never started would have stopped every checkpoint.

The first removal rule required scrubbed copies of each snapshot in two domains. In 2 of the first 60 simulation seeds a removal then never ended. If every writer has ended before its scan, no copy can become
scrubbed. The rule now applies only if the outgoing server has a scrubbed copy, and the next 200 seeds, drawn with more repairs, passed.

Seeds 1 to 1,500 of `simulate --admin --node-changes` then had one failure, 67 s after its last change. A snapshot's copy had waited for a hung disk, and then replaced the server's own file.
The scrub marked only the old stream, so the server lagged for good. The writer now forgets an own file whose stream has changed, and that seed passes.

## Repair

The policy is a function of the present silence and the configuration: move a server if a group has a lost member, and needs the server more than its source will. Each move lowers the
highest need, so moves end, and nothing records which loss was repaired.

The lost server is not removed. It may hold the last copy of a snapshot, and a removed server that returns needs an operator. Kept, it is one more replica. The cost is that the source group stays smaller.

There is no spare role: an idle machine is better used as a replica, and the policy takes it from there. A host has only its own parts of an imported network, so the moved server fetches the files
from its new group before it starts.

A controller that was cut off sees every server as lost, and they return one by one. So moves also wait 3 s after the last widespread silence.

## Measurements

`bench/resize`, 250 scores and 400 rows a second, on 4 cores of a busy machine:

| Run | Refused | Late | Longest gap |
|---|---|---|---|
| 40 to 120, all 80 processes started at once | 2,665 of 4,945 | 1,342 | 10.4 s |
| 120, unchanged | 0 | 393 of 4,970 | 0.40 s |
| 120 to 40 | 0 | 450 of 4,969 | 0.72 s |
| 12 to 36, two starting at a time | 0 | 0 of 8,813 | 0.15 s |
| 36 to 12 | 0 | 9 of 8,547 | 0.28 s |

The first growth starved the controllers of CPU time, so the supervisor now starts one server for every two cores at a time. 120 servers alone are too many for 4 cores.

On 16 cores, which other work also loaded, 40 to 120 took 22 s with 19 late scores of 8,601, and 120 to 40 took 3.1 s with 27 of 8,776. The latter fails gate 1, with 1.09% in its worst window.
A second run failed it both ways, with 2.08% and 1.58%, and again refused nothing. Two shrinks from 60 to 20 on 4 cores had no late score, and a p99 of 21 to 40 ms in the three seconds of the change, against 7 to 14 ms. The suspects are the unpaced checkpoint and scrub
that a drain starts, and the exits of the processes. Neither was isolated.

A change of the trainer count can give about half of the routers' duties to other servers, since their order follows their rank. That opens many links at once, which has stalled real clusters before, so it was
simulated with 398 servers, 80,000 training rows and 2,500 scores a second, for 7 s:

| Change | Until complete | Refused | Longest commit gap | Acknowledgement p99 |
|---|---|---|---|---|
| None | | 0 | 266 ms | 528 ms |
| Add 1 | 3.8 s | 0 | 242 ms | 499 ms |
| Add 199 | 4.5 s | 0 | 233 ms | 490 ms |
| Remove 79 | 3.0 s | 0 | 333 ms | 666 ms |

So the routers' order was left as it is. The simulator charges a handshake's CPU time, but not a tunnel's, and its partitions are tiny. If machines show a stall, choose each router as the trainer nearest to a fixed position.

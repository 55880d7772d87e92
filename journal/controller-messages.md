# The controllers' messages in a large cluster

## Problem

On 400 machines the coordinator sent 8,400 packets a second at any load, through a tunnel that carries about 15,000. A run on 1,000 was due.

## Counts

`simulate_load --partitions 22 13 5 --replicas 21 24 32 --gateways 30 --controllers 5 --row-scale 16 --noise noisy --warmup-seconds 3 --seconds 5` has 934 servers at 1x, and reads the status once a second.
Each column is **one simulated run**. Nearly every message has a reply, and TCP adds acknowledgements.

| Messages a second | Before | With the first two changes | With all |
|---|---|---|---|
| The coordinator sends | 5,340 | 4,410 | 4,180 |
| Process probes | 1,970 | 1,100 | 810 |
| Pings | 125 | 44 | 95 |
| Desired states | 1,150 | 1,160 | 1,150 |
| Version replies; segments stored; the steps' own requests | 840; 330; 480 | Not affected | |
| Pings that a follower answers | 530 | 370 | 130 |

We expected the statuses to grow with the cluster. They do not, since their interval does. What grew were **bursts**: a probe of every node for each status query or scrape, a ping of every server
whenever two were unresponsive, and a hint to every server from a new coordinator. At 1,000 servers each fills the tunnel for 70 ms, and again with its replies, while heartbeats time out after 150 ms.

## Changes

All apply from 128 servers on.

1. **A status query probes one member of each group,** which probes the others and returns their answers. Those that have not answered after 100 ms are probed again, through another member or directly.
2. **All servers are pinged only after [long silences that other servers confirm](bug-slow-coordinator-removes-servers.md).**
3. **Awaited servers are probed half as often,** and at most every 40 ms, since one is late only after 120 ms.
4. **One status in eight is followed by pings to the other controllers,** which never answer a status.
5. **A new coordinator sends its hint only to the gateways.**
6. **A link scan checks only the links that a node keeps open.** A new path can take seconds to open, and would count as broken, so that both of its ends scan 16 more. That cascade was never observed.

| Not built | Reason |
|---|---|
| Pacing the status probes | They must end within the gateway's second, so constant polling would still send 3,000 a second. |
| Statuses through a member of each group | It would save about 1,000 messages each way, but a status also shows that the link to each controller works. |
| A longer timeout for the coordinator | A paused one would leave a longer commit gap. |

## A slow coordinator

`--noise slow-coordinator` adds a stall of 80 ms every 1.5 s, after which a third of the servers' links to the coordinator stall for 300 or 700 ms. That is a guess at the real host, which had 1,300 retransmissions in 25 s.

| One run each, of 8 s | Before | With the first two changes | With all |
|---|---|---|---|
| Servers removed; takeovers | 438; 1 | 0; 0 | 0; 0 |
| Attempts discarded | 50% | 0 | 0 |
| Acknowledgement p50; p99, s | 2.1; 3.7 | 0.8; 1.3 | 0.6; 1.2 |

## Real faults

These are single simulated runs of 934 servers, with faults of 2 s. "After" includes other changes to the steps. With a paused server, a killed one, a paused coordinator and a fifth cut off, the longest commit gap was 533 ms before and 504 after.

**A wrong guess:** at first, all servers were pinged only once a 64th of them had been reported. A step of 40 passes waits for too few servers for that. The cut-off fifth then left in ones and twos, and the acknowledgement p99
rose from 2.0 to 3.5 s. Two long silences now suffice. In a shorter run with only that fault, the p99 was 2.4 s before and 2.2 s after. The tables above predate this correction. With it and with the longer steps of [another change](fewer-step-messages.md), the slow coordinator still removed no server, and the p99 was 1.6 s.

## The coordinator's event loop

In a run on 400 machines under a backlog, a status took the coordinator about 130 us, or 15% of its event loop, against 9 us on a follower. A heartbeat took any controller about 400 us. By reading, both hash the head,
which sorts its fields with reflection. The desired states now reuse the head's id, and `HashRecord` remembers its last bytes: 4 us instead of 20 for a record of 150 segments, in three alternating local runs.
The gain on machines was not measured. A profile of 960 local servers under light load showed no function above 2% of the controllers' time.

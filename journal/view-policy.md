# One policy for partial faults

## The problem

Two faults stopped scoring for as long as they lasted, although a healthy part of the cluster could have served:

- In three zones, the coordinator is cut off from two servers of a group, and the third server from those two and from the
  other zones' gateways. The coordinator committed on the third alone. The others could copy only from it, no recovery started,
  and the status said `running`.
- The coordinator's file system is frozen, and a group restarts. Replay read only that log, and nothing made it resign.

The cause was the same. Four rules each judged from one node's position: the history of broken links, the count of gateways, and two
conditions for resigning. None knew the links between gateways and servers, or a hung disk. The simulation's faults ended after
8 s, and it checked progress only afterwards.

## Options

| Option | Result |
|---|---|
| One more rule for each case | Not built. The earlier rules came about that way. |
| Forward messages around broken links | Not built. It would serve even two parts that are cut off from each other. But a relay would carry other servers' traffic, and senders would no longer be authenticated. |
| Ping all pairs all the time | Not built. 400 servers would need 80,000 links. |
| Ping only after an unanswered message, scan the links of nodes with a broken one, and run one policy on every controller | Chosen. It replaces the four rules. Each server now sends its status to every controller. |

Choosing one connected server for each partition is a clique problem. Bounded backtracking found a hidden healthy part in all of 100
random graphs of 40 partitions x 10 replicas, in about 4 ms each, including the construction of the graph.

## What the liveness check found

About 70% of the seeds have partial faults. Each row includes the changes above it.

| Version | Failed seeds | Causes |
|---|---|---|
| The first policy | 7 of 150 | A server that could send but not receive got no directive, never reported a missing state, and was awaited as a source. A controller with a hung disk won an election, because its delay had run out while it was cut off. The status stayed positive for 2 s after a group restarted. |
| Compare the reported state; start that delay at the pre-vote; let the status include the phase | 3 of 750 | Recoveries of 8 s and more. A restore waited 3 s for servers that could not join, and no checkpoint had completed during the fault. The check also counted a long replay as an outage, which the promise does not. |
| A restore skips those servers, and the check excuses a replay while it advances | 0 of 300 | The longest outage without replay was 4.1 s. |
| The same, with no server kept out of the view | 3 of 60 | This shows that the check needs the policy. |

Outages of about 4 s come from the wait for a silent server that may be only paused, before a recovery starts.

On real processes, one run each on a busy machine, the longest gap between versions was 4.0 s for the first fault and 2.3 s for
the second, both with their replay. Before, neither served a score on the affected gateways within 120 s.

## What remains

- Reports take 0.7 s, and a stalled attempt removes servers sooner. So a few steps may commit on servers that the policy then
  drops, which costs a replay. Waiting for the reports would lengthen the commit gap of every ordinary failure.
- That replay needs a checkpoint that the healthy servers reach.
- Link scans have not run on hundreds of machines. One takes about 10 s with 400 servers, so many broken links may take longer
  than 5 s to find there.

# The largest cluster

## Question

The brief's tests use up to 1,000 machines. Does such a cluster start, hold the base load, and recover from a lost group? One machine cannot show that, since the answer depends on the links between them.

**1,000 machines were not available.** The pool gave at most 500. So ac0de591 ran 926 servers, two on each of 463 one-core machines, with 16 gateways and 5 controllers of three cores, and 16 load machines of two.
That is nearly the number of nodes and links of 1,000 machines, with half of their CPU time. The model was the stand-in, in 40 partitions of 21 to 31 replicas, with TLS. Each line is one run.

## Results

| Question | Result |
|---|---|
| Does it start? | Yes. It served 18 s after the nodes' start, at the latest. At the next look, 31 s later, all 947 nodes were healthy. |
| Does it hold 1x, for 90 s? | **Gate 1 fails, and gate 2 passes.** 2.2% of the scores were late, and 4.8% in the worst window; p50 15.9 ms and p99 70 ms. None was refused, and no server left the view. Acknowledgements had a p99 of 0.8 s. |
| Does it recover from a lost group? | Yes. All 21 servers of one partition were killed under 1x, and started 15 s later. Scores returned 20 s after that start, and the backlog of 1.4 million rows was gone 13 s later. |
| Are the answers right? | `verify` passed on both runs: 72,095 batches once each, and 3.6 million scores bit for bit. |

## What broke

- **Two slow gateways had 78% of the late scores.** They were late for 19% and 8.5% of theirs, and thirteen of the others for under 0.8%. A bare echo between the same hosts was late in 0.35% of its round trips.
  That is the picture of [400 servers](late-scores.md#what-stands-in-the-way), with the same median. The servers were idle: the median one computed for 3% to 4% of its time.
- **One lost group makes every server load the checkpoint.** The lost steps need all partitions' activations at their own versions, so all 926 servers went back 23 versions. The last of them had loaded after 14 s, and the replay ended 6 s later.
  Scores were refused meanwhile, as documented, and none was stale.

Nothing here depended on the number of nodes in a way that 400 servers had not shown. Two servers on one core make the load of a checkpoint slower than it would be on 1,000 machines.

# A coordinator on a slow host removed healthy servers

Found by a model in the logs of [400 machines](where-the-time-goes.md), and reproduced with `simulate_load --noise slow-coordinator`.

**How it showed.** Without a fault, the coordinator removed 42, 215 and 115 servers at a time for unanswered pings, discarded attempts, and was replaced. Acknowledgements took 2 to 7 s.

**Causes.**

- More than four unresponsive servers counted as a lost zone, which needs no second observer and has the short timeout. But a burst of packet loss at the coordinator looks the same, and among 900 hosts more than four are often stalled anyway.
- Two unresponsive servers made it ping all others at once, which invited that loss.
- A silence also counted while the coordinator heard nothing at all.

**Fix.** A silence counts only up to the last ping that another server has answered, plus 30 ms. In a large cluster, many silent servers fail together only once other servers have reported a 64th of all
as silent too. All are pinged only after two reported silences of half the timeout, and only 64 in each check. Second observers are asked 60 ms before the timeout, not 60 ms into the silence.

**Tests.** `SilenceDuringTheCoordinatorsOwnStallDoesNotCount` and `LargeClusterStallDetectorTest`. [The measurements](controller-messages.md#a-slow-coordinator) are from the simulator.

**Cost.** While a server is unresponsive, a standby gets a ping every 15 ms. Where round trips exceed 15 ms, a removal is later by the excess. In a large cluster, servers that only the coordinator cannot reach get the link timeout.

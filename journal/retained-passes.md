# Keeping finished work

## Problem

A step needed every server that routed a pass or held gradients. One that paused for 300 ms was removed from the view after about 200 ms, and the step was
computed again from its first row. [Choosing fast trainers](fast-trainers.md) cannot predict such a pause, and [the commit quorum](commit-quorum.md) spares only servers without passes.
With a pause twice a second on 24 simulated servers, discarded attempts took 76 of a step's 212 ms, and training kept 0.66 of its rate.

## Design

The section [Late servers](../docs/protocol.md#late-servers) has the rules. They rest on one fact: a backward request gives the same integer sums on every replica.
So any work may be done twice, and only the choice of what counts must be exact.

| Question | Chosen | Rejected, by reasoning unless it has figures |
|---|---|---|
| How gradients stay separable | Each backward request flushes its own table into immutable runs. The encoder already merged runs, so a cut is only a list of them. | Subtracting from one table needs the trace or the requests until the step ends, and a second computation on the critical path. |
| A late backward reply | Hedged, with the forward request attached: one hop on one server | Repeating the pass costs six hops on 40 servers. |
| A late router or contributor | Its passes are executed again, whole | Repeating only its requests needs the routers to keep all payloads until the commit, and fails if the router is late too. |
| The batches of a late pass | They stay in the step | A deadline that defers them must respect the queue's order, label runs and admission, which were decided for the whole step. |
| When to give up a preparation | Once the repeated passes have finished first | A timeout. The race needs no estimate, and a wrong suspicion costs only CPU. |
| Who is late | No answer to a probe within three times the 90th percentile of round trips, and at least 15 ms | The failure detector's silence. Pinging sooner would also remove servers sooner. |

A backward request refers to positions in a forward reply, whose order depends on how the server divided the rows among its threads. We noticed that only while reading the
code; the simulation has one thread. The repeated request therefore names the number of ranges and the reply's hash, which also compares two replicas' results.

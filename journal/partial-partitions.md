# Partial partitions

The [view policy](view-policy.md) has since replaced the history of links that this entry chose.

## The problem

The fault tests cut whole nodes, or single links. The [independent checker](../docs/promises.md) also cuts each
node of one zone off from a random half of the hosts. The other two zones stay fully connected, so service
should continue. Held for 15 s on 2 partitions of 3 replicas, this stopped training for up to 16 s and scoring
for up to 3.4 s. No result was wrong.

The coordinator's log showed three causes:

1. An attempt stalls at its first broken links, so each verdict sees few of them. Their two ends look alike, and
   the healthy one was often removed.
2. A removed server returned after 0.2 s, sooner than the 0.45 s that the next verdict took. The view never became
   free of broken links.
3. After six failures the batches were blamed, and healthy producers got 503. Empty steps then kept the version
   fresh, so the gap between commits hid the failure.

## Options

`SCENARIO_SEED_COUNT=6 simulation_test --gtest_filter='*PartialPartition*'` cuts half of the links into one model replica,
with 2, 4 and 6 partitions: 18 runs. Batches and refusals are those of seconds 5 to 25.

| Variant | Runs with no batch | Fewest batches | Longest commit gap |
|---|---|---|---|
| Before | 10 | 0 | 2.4 s |
| Remember links for 30 s, remove the end with more of them for 5 s, and never blame the batches | 0 | 349 | 5.5 s, and three runs refused scores |
| The same, but count links by model replica first (chosen) | 0 | 602 | 1.9 s, and none did |

The three parts of the second line were not measured apart. With counts for each server, the first choices are ties. A
model replica's count is informative sooner, and the choice keeps the other model replicas whole.

The first verdict within 30 s is handled as before. On a slow network one verdict may be wrong, and 5 s out of the view would
cost that server a snapshot.

## What remained

The faults of the election in this section led to [election.md](election.md).

The same 16 faults of 15 s on real processes, before and after, one run each on 3 cores of a saturated machine. The longest
outage, in seconds:

| Fault of one zone | Training before | After | Scoring before | After |
|---|---|---|---|---|
| Partial partition, 8 times | 16.0 | 6.6 | 3.4 | under 1.5 |
| Loss of 3% to 30% of packets, 8 times | 11.8 | 10.6 | 5.3 | 3.8 |

- In the 6.6 s, two controllers that did not hear each other took epochs in turn through the third. Each new coordinator
  starts with no history of links, and needs longer for its first commit than the other's timeout, which is at most 1.2 s.
  A vote before a claim, as in raft's pre-vote, would end this. It was not built, because it also needs a rule by which a
  coordinator that reaches the controllers but too few servers resigns.
- Outages over 1.5 s needed 30% loss. A coordinator behind that loss commits often enough to stay, and takes its own lost probes for
  failed servers. Nothing compares the controllers' connectivity.

Two later runs of `tests/promises/run_local.py --disk-images` trained nothing for their whole timeout of 120 s. Neither broke a rule.

| Options | Round | Cause |
|---|---|---|
| `--seed 20 --rounds 36 --max-fault-seconds 3` | 24 | The faulty zone's controller won the contest for the role. It reached one other controller and neither healthy gateway, so it saw no batch and committed empty steps. |
| `--seed 19 --rounds 22 --partitions 7 --controllers 5` | 8 | A zone with two controllers had packet loss and repeated pauses. There were 59 epochs. |

A seed fixes the faults, but not which controller coordinates, so a repeat may pass.

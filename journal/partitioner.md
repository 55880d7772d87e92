# The partitioner

## Problem

A user's neuron ids say nothing about locality. The stand-in with shuffled ids has 1.55 billion connections, more
than METIS can index, and its planted cut at 400 partitions is 30.0% with 14% imbalance. The goal was 33% with 5%
imbalance, with memory that follows the neurons.

## Design

- **Both directions on disk.** A network streams by source, which tells a source its targets' labels but not the
  reverse. A frequent-label sketch for each target would avoid a transposition, but is approximate and makes
  every connection a contended write. It was not built. The transposition took 57 of the stand-in's 306 s.
- **Cluster, then METIS, then refine.** Label propagation finds the clusters. METIS gets a bounded sample of the
  graph of clusters, so that we need no multilevel partitioner of our own. A comparison with METIS therefore
  measures what coarsening, sampling and refinement lose or gain. Below 4 million connections METIS sees the whole graph.
- **Hubs last.** They are left out of the clusters, and then fill the lightest partitions.

## What each step gives

Crossing share and remote pairs after each step, in single runs on a saturated machine, with a cluster limit of 0.25 and
16 constraints:

| Network, partitions | METIS on clusters | Crossing refinement | Pair refinement |
|---|---|---|---|
| Stand-in's shape, 2 million neurons, 40 | 35.9%, 28.2 million | 31.3%, 28.1 million | 30.7%, 27.8 million |
| Geometric, 32 | 7.86%, 384,000 | 7.32%, 370,000 | 7.29%, 356,000 |
| Graph Challenge, 8 | 45.1%, 240,000 (a layer 352% over) | 52.2%, 473,000 | 53.2%, 410,000 |

Pair refinement matters little where communities are strong. It took 94 s on the stand-in.

## Options tried

**Cluster size limit**, as a sum over layers of shares of one partition. A stand-in community is about 0.7. We
expected large clusters to hurt the geometric network, and they did not, so the limit is 1.

| Limit | 2 million neurons, 40 | 200,000 neurons, 8 | Geometric, 32 | Uniform, 8 |
|---|---|---|---|---|
| 0.06 | | 32.5% | 7.36% | 82.4% |
| 0.25 | 30.7% | 32.4% | 7.37% | 82.7% |
| 1 | 29.4% | 32.0% | 7.36% | 82.9% |

**Constraints for 121 layers** (Graph Challenge, 8 partitions). When layers share a constraint, METIS splits them by
depth, and rebalancing undoes its work. Recursive bisection is used above 8 constraints.

| Constraints | k-way | Recursive bisection |
|---|---|---|
| 16 | 53.2%, 10 s of CPU | 53.1%, 5 s |
| 60 | 49.6%, 27 s | |
| 121 | 48.8%, 77 s | 49.4%, 15 s |

**Slack in the input layer.** The full stand-in reached only 32.8%, although a tenth of it reached 29.4% at 40
partitions. At 400 partitions one hub is up to a third of a partition's load in its layer, so that partition
should take four communities and another six. A 4% limit on the inputs forces five on each. Measured on 2 million
neurons with 2,000 communities and a fan-out of 20 (planted cut 30.9%, with 20% imbalance):

| Input limit | Stop at 30 clusters for each partition | At 5 |
|---|---|---|
| 4% | 33.5% | 32.4% |
| 25% | 31.1% | 31.1% |

The limit is 25%, and took the full stand-in from 32.8% to 30.1%. The first comparison with METIS gave this slack to our
partitioner only. With it, METIS improved from 33.9% to 30.5% on 200,000 neurons, and our apparent lead was gone.

**Memory.** On 2 million neurons and 3 threads, 39 and 155 million connections took 172 and 286 MB. The threads' blocks grow
with the connections until they reach their limit, at 134 million for this neuron count.

**Activity.** With 20,000 Zipf rows on 2 million neurons and 40 partitions, measured on the same rows:

| | Visited: crossing, pairs for each row, imbalance | Stored: crossing, imbalance |
|---|---|---|
| Without `--sample` | 35.0%, 2,621, 71% | 29.6%, 4% |
| With it | 28.7%, 2,156, 36% | 31.8%, 13% |

One load mixes both, so neither is within 4%. Separate constraints for the two have not been tried.

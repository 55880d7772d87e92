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

## Measurements of cuts and growth

All figures are from one shared 32-core AMD EPYC virtual machine that other work kept saturated. "Load" is its
load average, so wall times are pessimistic. CPU time is user plus system time.

### Cuts

The figures here and under Growth are of one cut by community, in which every partition has a slice of every layer.
`build/bin/make_network DIR --model FILE` writes a generated network with its ids shuffled inside each layer.
`--grid-side 500` writes the geometric one, in which connections are short on a torus.
`build/bin/metis_cut DIR --partitions W --balance-layers` runs METIS 5.1 on the whole graph, with the partitioner's limits:
4% in each hidden layer and 25% in the input layer. The partitioner calls METIS too, so the table does not compare two
independent methods. It shows what clustering, sampling and refinement lose against holding the whole graph. The Graph Challenge
network is too small to be clustered or sampled.

| Network | Connections | Partitions | Crossing share, two runs | METIS | Remote pairs, worse run | METIS | Memory | METIS |
|---|---|---|---|---|---|---|---|---|
| The stand-in's shape, 200,000 neurons in 20 communities | 15.5 million | 8 | 30.9%, 31.8% | 30.5% | 1,080,000 | 1,102,000 | 116 MB | 1,476 MB |
| Geometric, no communities | 11.0 million | 32 | 7.4%, 7.5% | 7.4% | 363,000 | 376,000 | 158 MB | 990 MB |
| The stand-in's shape, 100,000 neurons, no communities | 7.8 million | 8 | 82.9%, 82.9% | 83.4% | 644,000 | 648,000 | 182 MB | 773 MB |
| Graph Challenge | 3.9 million | 8 | 49.6%, 49.6% | 47.4% | 391,000 | 427,000 | 485 MB | 593 MB |

The worst layer's imbalance was at most 4.0%, and up to 5.5% with METIS. If only the total is balanced, METIS cuts
33.6%, 6.9%, 79.2% and 5.8%, but in the last two networks one partition then holds half or all of a layer.

The shuffled stand-in (20 million neurons, 1.55 billion connections) reached a crossing share of 30.1% at 400 partitions, with an
imbalance of 4.0%. That one run took 143 s on 32 threads under `nice` at load 38 to 78, with 1,859 s of CPU and 4.4 GB.

### Growth

The stand-in's shape with shuffled ids, two runs each on 3 cores at load 59 to 83. `import` read a CSV file from
`make_network --csv`.

| Command | Neurons | Connections | Wall | CPU | Peak memory |
|---|---|---|---|---|---|
| `import` | 200,000 | 15.5 million | 4.4 s, 4.5 s | 4.6 s, 4.7 s | 136 MB |
| `import` | 2 million | 155 million | 39 s, 46 s | 40 s, 47 s | 337 MB |
| `partition --partitions 40` | 200,000 | 15.5 million | 3.7 s, 3.7 s | 9.2 s, 9.1 s | 178 MB |
| `partition --partitions 40` | 2 million | 155 million | 28 s, 31 s | 81 s, 91 s | 286 MB |

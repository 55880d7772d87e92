# The new steps and score paths on 400 machines

## The questions

Committing on two replicas and the changes to passes and hedges were measured in the simulation, whose stall lengths were fitted, and on 24 processes.
One 32-core machine cannot check them at scale: 200 one-thread servers need 19 cores at half the base load, so its waits are for cores and not for hosts.
The simulation has also been wrong before, by a factor of two ([many-machines.md](many-machines.md)).

1. How many rows a second does training hold on hosts as they come, beside scores and alone, and which waits does the trace of a step show?
2. Where does the time of the slowest scores go: to gateways, to links or to servers?

A smaller cluster cannot answer these. A step waits for the slowest of its servers, a score for the slowest of 40 partitions, and the network of clusters
of up to 256 machines stalls all of them at once every 2 s. So the cluster has 400 one-core servers, 16 gateways and 5 controllers of three cores, and 16 load machines,
as in the earlier runs. The first run is short, and only directs the remaining work.

# Repairs and removals relied on hung disks and broken links

The disks were found by the simulation, and the rest by models testing node changes and rollbacks.

**How it showed.**

- A repair moved the only server of a group whose disk did not hang. When the others restarted, service stopped.
- `cluster remove` removed the only servers that the gateways reached, and every score got 503.
- A gateway that reached no server was `healthy`, so `ok-to-stop` and `cluster remove` gave up the last working one.
- A rollback above the memory limit took both active servers out of the view, and left all scores to a drained one, which may be stopped at any time.

**Cause.** Each check counted nodes that report, and copies that are listed. A hung disk still lists its files, and a node can report to the coordinator without a link to its peers.

**Fix.** Repairs, drains and removals all end in `Reconfigurator::UpdateProgress`. It now also waits while the server has a copy whose other holders have stalled disks, or is the only one of its group that a gateway reaches. A repair chooses no such donor for its disk.
A gateway that reaches no server of some partition, and a server that a gateway cannot reach, are `lagging` with that reason, so `ok-to-stop` and "Restart in turn" follow. A rollback splits only the active servers, if there are two.

Leaving hung disks out of `CheckpointInventory::ListHolders` was rejected. A stall of two seconds would then refuse rollbacks and start urgent checkpoints.

**Tests.** `StalledDiskTest`, `BrokenLinkTest` and `DrainedServerTest`.

**Cost.** A drain or a restart in turn waits until such a disk or link works, or until a later checkpoint has other copies. The status says why.

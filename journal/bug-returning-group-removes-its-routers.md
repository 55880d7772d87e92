# A group that returned removed half of a large cluster

Found by a model with `simulate_load --fault kill-group` on 934 servers.

**How it showed.** A second after the group's restart, 515 other servers left the view for a broken link, and the recovery began 2 s later.

**Cause.** Servers ping and report once in a status interval, which is 0.9 s there. So their reports of the group's silence outlasted it, and the view policy dropped the reporters to cover that partition.
The controllers also run that policy at different times in the interval, so a coordinator could seem worse connected than a peer for nearly the second after which it resigns. That was found by reading.

**Fix.** Above 100 servers, a controller discards the reports about a server that returns from a silence, and ignores further ones for a status interval and a ping timeout. The resignation timeout for a worse view grows with the interval.

**Tests.** `ReturningGroupTest` and `ResignationWaitsUntilThePeersHaveRunTheViewPolicy`. In a rerun no other server left, and the cluster served again 13 s after the restart.

**Cost.** At 1,000 servers, a link that is still broken after a return is known up to 1.5 s later, and a coordinator with worse links to servers or gateways resigns 0.9 s later.

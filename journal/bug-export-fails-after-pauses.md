# An export failed once each replica had been paused for 5 s

Found by a model following leads from a review.

**How it showed.** The export said that its servers had restarted or lost the lease, although they had only been paused in turn.

**Cause.** A server that is more than a few seconds behind copies a snapshot over its partition, and that discarded its leases.

**Fix.** The leases stay. Before each chunk is written, the values that it changes go into their undo tables, just as those of a step do. Only a
server that loads the initial network again loses them. Keeping the deltas for the paused server instead would have had no bound on memory.

**Test.** `ExportTest.ContinuesAfterEveryReplicaHasCaughtUpFromASnapshot` fails without the fix.

**Cost.** While an export runs, a server that copies a snapshot decodes each chunk twice. A pause of over 30 s still ends that server's lease.

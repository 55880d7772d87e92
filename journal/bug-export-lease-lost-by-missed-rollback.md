# A server that missed a rollback dropped the exported version

Found by a model testing archives and exports.

- **How it showed.** During an export, one of two replicas was paused for 10 s, and a rollback committed meanwhile. When the other replica then failed, the export ended with
  "no server of partition 0 holds the exported version".
- **Cause.** A server that may hold undone steps loads the initial network before it copies a snapshot, and that discarded its leases.
- **Fix.** Before that load, the server adds every value that may differ from the initial network to the leases' undo tables, in slices. The leases then outlast the load.
  A restore of a checkpoint still ends them, because its replay may show that the exported version is wrong.
- **Test.** `ExportTest.ContinuesOnAReplicaThatMissedARollback` fails without the fix, and also if the leases are kept without the values.
- **Cost.** That server's undo table grows to 6 bytes for each parameter that training has ever changed. The documented limit on undo tables still ends a larger lease.

# A failed write of a rollback's record deleted the log

Found by a model that ran the simulation on fresh seeds: `simulate --admin --seed 602449` at `285fa6d`.

- **How it showed.** The only controller's disk was full when a rollback committed. After its restart, the cluster never committed again. Its record of the applied batches and admin actions since the last stored table was lost.
- **Cause.** After a failed write, a controller [removes its log](bug-outage-fills-surviving-controller.md) if all of it precedes the fallback checkpoint, since a majority should then have committed without it.
  But a rollback's record is its own fallback, so that was true before any controller had stored the record. Several controllers whose writes fail together would all do the same.
- **Fix.** The removal also needs a record after the fallback. That commits only once a majority has its predecessor on disk.
- **Test.** `FullDiskTest.ControllerKeepsItsLogUntilAMajorityHasStoredARollback` fails without the fix. With the fix applied to `285fa6d`, the seed passes.
- **Cost.** A controller with a full disk may need one more restart before it frees its log.

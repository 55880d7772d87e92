# A rollback before the scrub kept wrong gradients

Found by a model testing the documented caveats.

**How it showed.** A step read memory with an error that the checksums missed. A snapshot and a rollback to it followed before the scan. The scan then found the error, but the model kept the wrong gradients.

**Cause.** A rollback makes its snapshot the fallback without the wait that any other fallback needs, and no replay crosses a rollback.

**Fix.** A rollback starts only once the newest snapshot meets that condition. Later snapshots than its target count too, since they could never be checked afterward. The servers scan without pacing meanwhile.

**Test.** `RollbackWaitsForTheScanOfItsSnapshot` fails without the fix.

**Cost.** A rollback soon after a snapshot waits for one unpaced scan: by the documented pace 35 s for 25 GB, which was not measured.
If the newest snapshot is after the fallback and a server's scan is unknown to the coordinator because it is out of contact, the wait is up to 10 checkpoint intervals.

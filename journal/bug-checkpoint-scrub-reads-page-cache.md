# The checkpoint scrub read the page cache

[defaults-review.md](defaults-review.md) admitted it, and a model reviewing the journal showed it on a real file system.

**How it showed.** Once a checkpoint file was cached, further scans read nothing of it from the device. Damage there was found only after an eviction or a reboot, when other copies might be gone.

**Cause.** The scrub uses buffered reads, which also keep the pages cached.

**Fix.** It evicts each file before it reads the first chunk. A cache in the device or below a virtual disk is out of its reach.

**Test.** `CheckpointScrubTest.ReadsTheDeviceInEveryPass` counts the thread's device reads; before the fix it asserted that there were none.
It is skipped on a file system that counts none. No device with a bad sector was tried.

**Cost.** Each server reads one chunk a second from its device, and a restart may find its checkpoint uncached.

# A server in a restart loop stopped the trimming of the log

Found by a model testing [the fix for wrong gradients](bug-bit-flip-wrong-gradients-stay.md), which caused it.

**How it showed.** One server exited at each start, every 10 s. No log file was deleted in 300 s, and the log grew to 10 times its usual size.

**Cause.** The fallback waits for a server outside the view until it has been silent for 10 checkpoint intervals. Each short-lived process renewed that time.

**Fix.** Only the process that was in the view renews it. A later one has no memory left to check.

**Test.** `MemoryCorruptionTest.ServerInARestartLoopDelaysTheFallbackForALimitedTime` fails without the fix.

**Cost.** Eight more bytes and a flag for each server in the coordinator.

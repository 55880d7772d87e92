# A server with repeated memory errors returned to the view

Found by a model testing the fix of [the wrong gradients](bug-bit-flip-wrong-gradients-stay.md).

**How it showed.** After its second error a server was `healthy` although both peers ran. It trained again, and its third error caused one more replay.

**Cause.** Such a server is admitted while its group has no server in the view, which is so at the start of every restore. Nothing removed it once a peer had joined.

**Fix.** The coordinator excludes it as soon as a peer without repeated errors is in sync. A restore no longer waits for it to join.

**Test.** `ServerWithRepeatedErrorsLeavesTheViewWhenAPeerReturns` in `tests/simulation/memory_corruption_test.cc` fails without the fix.

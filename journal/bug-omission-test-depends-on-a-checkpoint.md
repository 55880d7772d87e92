# The test of omitted batches failed on busy cores

Found by a whole run of the tests at a load of about 200.

**How it showed.** After the restart with `--accept-omitted-batches`, the model still had the batch.

**Cause.** The coordinator's first checkpoint had fallen between the wrong step and its detection. The test stops all nodes during the replay, and the suspicion is kept only in memory, so the restart loaded that checkpoint.
That was the known issue of wrong gradients that stay, which had only been found by reading. The test first avoided it, by waiting for that checkpoint.

**Fix.** A server that finds an error after unchecked training creates `checkpoints/unverified-steps`, before any repair. It removes the file once the repair or a replay has cleared those steps. A process that starts with the file
asks for the replay again. The test has its original timing back.

Committing the suspicion would also survive the loss of that disk. That [came later](bug-lost-disk-keeps-wrong-gradients.md).

**Test.** `PowerFailureDuringTheReplayKeepsNoWrongGradients`.

**Cost.** A server that ends during a repair causes a replay, even if the repair would have succeeded.

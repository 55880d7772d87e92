# The test of omitted batches failed on busy cores

Found by a whole run of the tests at a load of about 200.

**How it showed.** After the restart with `--accept-omitted-batches`, the model still had the batch.

**Cause.** The coordinator's first checkpoint had fallen between the wrong step and its detection. The test stops all nodes during the replay, and the suspicion is kept only in memory, so the restart loaded that checkpoint.
That is the [known issue](../docs/known-issues.md) of wrong gradients that stay, which had only been found by reading. It is still open.

**Change.** The test is about the omission, so it now waits for that checkpoint before it corrupts the server. Its assertions are the same.

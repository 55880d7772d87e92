# A recomputed step omitted an acknowledged batch, which stayed listed as applied

Found by a model testing the documented caveats.

**Symptom.** A flipped bit let a row over `max_visits_per_row` pass. After the repair the model had its initial digest, but `applied_rows` was 50 and a resend got `"duplicate": true`.

**Cause.** The replay applied the work limit to batches that were already acknowledged, and only logged their rejection.

**Fix.** A replay, in the cluster and from an archive, limits a row only by the bounds that keep the arithmetic from overflowing. A batch beyond those cannot be computed.
The correction's record lists it, so it leaves the applied batch table and `applied_rows`, and a resend gets its 413.

**Tests.** Two cases in `simulation/memory_corruption_test.cc`, which fail with the two changes disabled. The reproduction passes.

**Cost.** One byte in each training request, and a field in the log's record. A replayed row may visit 30 million connections.

## The omission now needs an operator

That fix still dropped an acknowledged batch by itself, and said so only in the coordinator's log. A producer that had its 200 would never ask again.

| Option | Verdict |
|---|---|
| Compute the row anyway | Its sums would wrap around, so the model would learn noise under the batch's name. Not built. |
| Keep the batch's other rows | Loses one row instead of the batch, just as silently, and needs a record of rows that every reader of the log must honour. Not built. |
| Keep the committed state, with its wrong gradients | Impossible in general: the corrupt memory that computed it is gone, and no checkpoint may have it. |
| An admin action that accepts the omission | Actions are records of their own, and nothing commits during a replay. Not built. |
| Reuse `--accept-lost-commits` | It draws a new cluster id and stops every client, although no version is reused. Not built. |
| Stop before the correction, until the controllers have `--accept-omitted-batches VERSION` | Chosen. |

The replay runs to the end first, so one message names all such batches and one restart accepts them. The option names the version of the newest one's step, not the head:
the head can move if a server with the committed state returns, and an option that is left in a service file cannot accept a later omission.
A batch that an earlier correction lists no longer counts as applied, so the logs of earlier releases replay without the option.

**Test.** `ReplayedBatchTest.BatchBeyondTheBoundsOfTheArithmeticIsOmittedOnlyOnceThatIsAccepted` holds the stop through restarts of the controllers and of all nodes, and with a lower version.
`test_omitted_batches.py` follows the runbook on real processes, after flipping bits whose changes to the CRC cancel.

**Cost.** Scores are refused until the operator acts. That takes an error with a matching checksum, and a row with 30 million visits or a hidden mass of 2^23.

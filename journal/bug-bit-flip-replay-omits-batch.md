# A recomputed step omitted an acknowledged batch, which stayed listed as applied

Found by a model testing the documented caveats.

**Symptom.** A flipped bit let a row over `max_visits_per_row` pass. After the repair the model had its initial digest, but `applied_rows` was 50 and a resend got `"duplicate": true`.

**Cause.** The replay applied the work limit to batches that were already acknowledged, and only logged their rejection.

**Fix.** A replay, in the cluster and from an archive, limits a row only by the bounds that keep the arithmetic from overflowing. A batch beyond those cannot be computed.
The correction's record lists it, so it leaves the applied batch table and `applied_rows`, and a resend gets its 413.

**Tests.** Two cases in `simulation/memory_corruption_test.cc`, which fail with the two changes disabled. The reproduction passes.

**Cost.** One byte in each training request, and a field in the log's record. A replayed row may visit 30 million connections.

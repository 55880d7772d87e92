# Attempts at a batch with unreachable rows stopped commits

Found by the simulation's seed 21001860, in the [final check](final-check.md). It is open, and was not shown on real processes.

- **How it showed.** With 15 broken links among 9 nodes, the healthy gateway refused scores several times in a minute, since the newest version was over 2 s old. Nothing was lost.
- **Cause, from the trace.** The coordinator moved to a controller outside the healthy part. Attempts then failed with "no controller has the rows of a batch", 16 and more in a row, and no empty step committed for 2.6 s.
- **No fix was tried.** Such a batch should leave the queue after a few attempts, or empty steps should commit between them.
- **Test.** `test_unreachable_rows_of_a_batch_delay_no_empty_step`, an expected failure.

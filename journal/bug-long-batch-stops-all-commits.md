# Passes that outlasted their segment stopped all commits

Found by a model testing extreme inputs.

**How it showed.** On a network with 200,000 active neurons in each row, one batch of 10,000 rows stopped commits after about 70 s. All scores were refused until its passes ended, minutes later.

**Cause.** Each empty step used up one of the 128 versions of the segment's lifetime. With none left, the coordinator stopped committing rather than lose the work.
The batch's budget counted visits, and not active neurons, so nothing ended the batch either.

**Fix.** A lifetime no longer limits a running step. When half of it is left, `SegmentRenewer` copies the segment into a new one, fetching it from a peer if necessary,
and the step names the copy once a majority has synced it. The rules for the last versions of a lifetime are gone.
A batch is also rejected once its share of its passes' work, which counts an active neuron as eight visits, exceeds 2,000,000,000.

Lifetimes in time, or records that pin segments, were rejected. Trimming, the summaries of log files and the archive's reads all select segments by `last_version`, and stored logs must stay readable.
So lifetimes still count versions, and a gateway still rewrites a batch that expires while it waits.

**Tests.** `LongBatchTest.PassesOutlastSeveralSegmentLifetimes`, with its replay, fails without the fix on three replicas. `ActiveNeuronsCountTowardTheWorkBudget` fails on one and on three. The script holds.

**Cost.** A step that lasts longer than about 25 s writes its rows to the log again at that interval. A batch over the budget is computed up to the budget before it gets 413.

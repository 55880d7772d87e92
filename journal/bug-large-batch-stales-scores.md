# A long preparation stopped commits, or never ended

This covers `large-batch-stales-scores`, `large-batch-never-commits` and `known-4-batch-stops-commits-repeatedly`.
Found by a model testing the recorded histories of clients, and by one testing extreme inputs.

**How it showed.** One valid batch of 10,000 rows got every client's scores refused for 1 to 2 s. If its preparation took over 5 s, the attempt timed out,
was repeated, and blocked all other producers meanwhile.

**Cause.** `Prepare` fixed the step's version, so no empty step could commit until the step did. A preparation also reported nothing until it was complete.

**Fix.**

- The version in `Prepare` is provisional. An attempt commits at most once, so a server promotes its prepared state when a committed id names that attempt, and adopts the id's version.
  Empty steps then commit during a preparation as they do during passes. Their records list no joiner.
- Each server's status carries its count of training slices. An attempt times out only if no count grows, also in a replay. This adds no message.
- While servers compute one large batch, none is removed for being overdue, since the next attempt would be just as large.
- A step of several batches whose timeout has grown gets empty steps too, after 1.2 s.

Reserving a later version for the step was rejected, because no bound on a preparation's duration exists. The test of the replay then found one more timeout:
routers dropped a pass after four progress timeouts, and the replay needed four attempts. That deadline now only frees the passes of abandoned attempts.

**Tests.** `LongBatchTest.PreparationOutlastsTheProgressTimeout`, with its replay, and `SlowerReplicaStaysInTheView` fail without the fix, on one and on three replicas.
The script of `large-batch-never-commits` held in two of three runs. In the other, on a core shared with other jobs, the batch outlasted the script's 60 s, with no abandoned attempt and no refused score.
The other two scripts hold. The third one's batch is now [over the memory budget](bug-large-batch-exceeds-server-memory.md), and gets 413 after 1.5 s.

**Cost.** A slow server prolongs a large batch instead of leaving the view. Other producers and admin actions still wait for that batch.

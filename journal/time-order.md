# The order in which `train` sends timed rows

## Problem

The model follows its latest rows. `train` sent rows as given, even with `--time-column`, so a newest-first export or `day-*.csv` in shell order taught it the oldest attacks last
([the bug](bug-train-ignores-time-order.md)).

## Options

| Option | Result |
|---|---|
| Refuse unsorted input | Nothing is ambiguous, and most exports have a few late rows. Daily files would need an option. |
| Sort only the files | Leaves a newest-first export, and part files that each span the whole period. |
| One producer for all rows of a command, sorted | Exact, but a file's progress would depend on the other files, so it could not resume or grow alone. |
| Sort each file, and merge the files' batches (chosen) | A row is about one batch of each file away from its exact position. Each file keeps its producer. |

## Details

- **Resuming.** A run's sequences are offsets in its order, which now depends on the times. Its record has format 6, with a hash of that order. With another time column the hash differs, and the run's rows count as unknown.
  `622ba7d2` ignores such a record, and so relies on ids or refuses. A file that already ascends keeps format 5.
- **Equal times** in an unsorted file are shuffled. A stable sort would turn a file that is sorted by label, and has only dates, into days that each end with all their frauds.
- **Groups of one label** are judged after the sort, so good rows followed by chargebacks pass if their times mix them.
- **Repeated ids.** A batch also marks the skipped rows around it as handled. If the file that sends such a row came later, a kill between the two would lose it. So files are ordered by their latest time before ids are compared,
  and a batch follows every batch whose rows it skips. A barrier between whole files was the first plan; one shared row would then have put part files out of order.
- **One digest.** A step limit holds for each producer, so batches of two files in flight could share a step by timing. The sender waits at each change of file. Part files thus lose the rows that are sent ahead.
- **Not covered.** A later command with older rows, such as a backfill, is still learned last. Files with the same first row are sent one after another. A file of the rarer label alone is still refused, since no batch mixes files.

## Measurements

On 30 generated days with moving attacks, a newest-first export and daily files in shell order now flag as many of the next day's frauds as the sorted file: 88 of 109, 74 of 98 and 87 of 101 in three seeds.

Seconds for 200,000 of the handbook's payments with ids and times, in three alternating runs on 4 cores of an overloaded machine:

| Input | `622ba7d2` | `04f058ff` | Log loss of all rows |
|---|---|---|---|
| Newest first | 12.1, 10.3, 12.7 | 12.6, 11.1, 14.1 | 0.0085; 0.0083 |
| Four interleaved parts | 21.5, 19.1, 20.1 | 30.7, 31.8, 24.9 | 0.0096; 0.0084 |

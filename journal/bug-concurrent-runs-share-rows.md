# Concurrent runs of `train` learned a shared row twice

**Found by** a model reviewing the [row keys](file-producer-ids.md#row-keys) of `train`. Two files of 200 rows had one row in common. Both runs applied it, and one then reported that.

**Cause.** Each run searched for repeats before the other had sent the row, and so short an overlap has no anchor.

**Fix.** A batch can call its first keys unique after a version. The coordinator refuses it if another tag has applied one of them since, and keeps two such batches out of one step.
`train` does that for rows with ids. After a refusal it awaits its batches in flight and stops, and its next run lists the missing lines.

**Tests.** `ConcurrentRunsLearnASharedRowOnce` was an expected failure. `test_concurrent_runs_learn_a_shared_row_once`, `test_one_of_the_batches_that_share_a_unique_row_key_is_applied`
and two tests of `row_key_page_test.cc` are new.

**Cost.** Two keys of a request, two fields of a stored batch and one outcome of the protocol, all within versions that no release has. The check runs on the thread that commits, and skips pages
that are older than the version or have only the batch's tag. For a batch of 100 rows, on a machine with a load average of 47:

| Rows since the run began | One run | Two runs in turn |
|---|---|---|
| 210,000 | 11 µs | 183 µs |
| 5.6 million, which fill all pages | 12 µs | 2.7 ms |

**Open without ids.** Such rows are repeats only in runs of 8 or in large numbers, and one batch may hold fewer. Unique keys would stop two independent files at their first equal row,
and [equal rows are normal](file-producer-ids.md#limits-that-no-design-removes) there. The same holds for rows whose other columns differ. The search at the end of a run still reports
them. `KnownIssueConcurrentRunsWithoutIdsLearnAnExtractTwice` is an expected failure.

**Failed attempt without ids.** The keys of the windows were made unique instead. That learned the test's extract once, but batches in flight can stop both runs within the overlap, and the gaps between
their batches are then too short for a window. In 3 of 20 trials on a real cluster, following the advice learned 3 rows twice, with exit code 0 and no report. The change was not made, because it turns a reported error into a silent one.

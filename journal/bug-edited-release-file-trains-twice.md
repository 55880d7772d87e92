# After the upgrade, an edit of a growing file of `d6211c7` learned its later runs twice

Found by a model testing the fixes of `train`.

**How it showed.** `d6211c7` trained a file at 500, 1,000 and 1,500 rows. After a corrected label in the first run, the refusal advised training lines 502 to 1501, which
were learned already. After a corrected label in the second run's first row, `train` applied 1,000 rows again and exited with 0.

**Cause.** That release's parts have no anchors, and each id is a hash of all preceding rows and the part's first row. No part after an edit can be found.

**Fix.** The rows after an edited part of that release are reported as uncertain. The search also queries the id that a later part would have with the other label in its first row.

**Open.** If a later run's first row is deleted or has an edited field, its id cannot be computed from the file, and the cluster has no other link to it. The rows look exactly
like appended ones, so a refusal would also refuse every append to such a file. `test_a_later_run_without_its_first_row_is_not_learned_again` is an expected failure.

**Test.** `test_the_advice_for_an_edited_run_does_not_call_later_runs_new` fails without the fix.

**Cost.** One more query per timestamp spelling for an extended file of that release.

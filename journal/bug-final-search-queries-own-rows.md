# `train` was silent for minutes after its last batch

**Found by** a model testing the clients. For a new file with ids, that took 44 s for 400,000 rows, and over 120 s for 1,300,000.

**Cause.** In the search for concurrent runs, every row matched its own key, and was then queried by each further rule.

**Fix.** That search first selects the rows whose fields another part has.

**Test.** `NewFileWithIdsQueriesUnderThreeKeysPerRow` had 8 keys for each row before.

**Cost.** A row whose fields another part has takes one more queried key.

Also `final-search-slow-with-recurring-fields`, which is open: with only categorical fields, a second file of 200,000 rows was searched for 19 to 26 s
after its last batch, on a busy machine. No fix was tried. `KnownIssueFileWithRecurringFieldsQueriesManyKeysPerRow` shows it.

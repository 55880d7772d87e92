# Ids in a column without a name were ignored

**Found by** a model testing the clients. A sorted window that shared 400 such ids was learned twice.

**Cause.** Every such column was taken for the row numbers of pandas.

**Fix.** Its texts count in a row that has no other value beside fields and label.

**Failed attempt.** Counting them always hid a frame's named ids from its JSON Lines form, which lacks the index (`UnnamedIndexDoesNotChangeOtherIds`).
Counting times turned off the rule for files without ids (`UnnamedIndexOfTimesIsNoId`).

**Test.** `TextInAColumnWithoutANameIsAnId`.

**Cost.** Such ids are still ignored beside another column that is no field, so that file counts as one without ids.
`test_ids_beside_a_dropped_id_column_or_without_a_name_are_learned_once` is a strict expected failure.

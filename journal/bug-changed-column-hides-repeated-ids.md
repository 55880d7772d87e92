# A changed column hid repeated ids from `train`

**Found by** a model testing the file commands. A second export shared 100 of its 600 rows with the first, in another order and with another export date. Those rows were learned twice, with exit code 0.

**Cause.** A row's identifying key covered every column but the label. Equal fields alone count only for three quarters of a file, or in runs of 8 rows.

**Fix.** A row also has a key of its fields and the file's id columns, which each distinguish 99% of the rows. It covers all of them, so a file whose ids are new has no match.
Matches are never certain, because an id with an export date looks like an account with a billing month. They get the file refused as lines that cannot be classified,
if one run has at least 8 plus three times as many as restarting row numbers would give by chance.

**Two faults of the first version,** found by a model testing it. Independent files that were sorted alike and then numbered were refused, so row numbers alone are no longer queried
(`SortedFilesThatEachNumberTheirRowsAreApplied`). An email column was an id column only in the smaller file, so the query also tries up to four more or fewer of the most distinct columns
(`ColumnThatIsUniqueOnlyInASmallFileDoesNotHideRepeatedIds`). That still fails if such a column precedes the id and is as distinct. A row with known fields costs up to 18 more queried keys.

**Tests.** `test_a_sorted_window_with_another_export_date_is_learned_once`, `ChangedColumnDoesNotHideRepeatedIds` and `AddedOrRemovedColumnsDoNotHideRepeatedIds`.
`DatedFilesThatEachNumberTheirRowsAreApplied` guards against refusals of new files.

**Cost.** A row with an id column and another one stores one more key, so the cluster keeps those of 4.2 instead of 5.6 million rows, or 3.3 million with nested values too.
A batch may have five keys for each row. `train` needs 8 more bytes for each row, and 8 for each cell of up to 32 mostly distinct columns.

**Still open.** `test_a_few_changed_rows_or_a_changed_id_column_are_learned_once` is a strict expected failure for two cases.
A few matches are what restarting row numbers give. A row with one equal and one changed id column looks like a recurring payment with a new transaction id.
`test_ids_beside_a_dropped_id_column_or_without_a_name_are_learned_once` shows that dropping one of several id columns hides the others.

**Failed attempts** for those cases. Each passed its cases of the two tests, and stopped a daily job whose rows were all new. Without the attempt, none of those files is refused.

| Attempt | Refused |
|---|---|
| One match of fields and ids refuses a file | 12 of 20 files of 2,000 payments of the Fraud Detection Handbook, with the terminal as the only field, a date, and receipt numbers that restart at 100,001. With the amount as a field too, none. |
| A row stores a key for each id column | 10 of 11 generated files with an account, a new transaction id and 50 renewals. |

The first version read one value past the end of a column when an interrupted file had no new rows. The bounds checks of the sanitizer build
found that in three tests, such as `InterruptedRunListsRowsThatDifferOnlyInNestedValues`.

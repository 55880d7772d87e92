# `train` learned appended rows that the model had from another file

**Found by** a model testing the file commands. A daily job ran `train history.csv today.csv --time-column time`, and each night moved the rows of the second
file to the end of the first. Every run exited with 0, and learned the previous day again. A backfill that grew into the days of an older file did the same.

**Cause.** A run's record proves that its rows were new at its search, so the next run looked only at rows that other commands had added since.
It applied that to appended rows too, which no run had judged. An interrupted command also lent its proof to a file that it had not reached, although it had
skipped that file's prefix by its name, and the file had been renamed since.

**Fix.** A record covers only the rows that it has a hash of. Appended rows are compared with the horizon of all other sources, through `excluded_source` in the
query. That exclusion is used only if every retained run with the file's first row is one whose rows the file skips. A command lends no proof to a file that starts with a learned file of another name.

| Option | Result |
|---|---|
| The full horizon for appended rows | A lone growing file would need a statement for each append, and one with dates for each append within a day. |
| Store the others' horizon in the run's record | It misses ids that expire later. |
| Exclude all sources of the command, and compare its files' rows | A row that is relabelled when it moves would pass. |
| Skip appended rows that equal a learned file | Equal rows may be other events. With ids they are skipped already. |

**Cost.** A growing file without columns needs a statement for each append once the model has other rows. A controller of `622ba7d2` ignores the new field, so during an upgrade
a growing file may be refused. It is never learned twice.

**Test.** `source_proof_test.cc` has each case. The property test only appended new events to one file, so it could not find this. `CommandWhoseFilesChangeLearnsNoEventTwice` now runs
a command of several files through appends, roll-ups, backfills, renames, compression, kills and rollbacks. With twice its present rounds, `622ba7d2` learned an event twice in 29 of 40 seeds. The fix passes 240 seeds.

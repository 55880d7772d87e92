# Which rows of a file are new

## Problem

In `e6a0ecc`, `train` decided from similar rows whether a file repeated an earlier one: anchors, up to five keys for each row, inferred id columns,
and thresholds on shares ([file-producer-ids.md](file-producer-ids.md)). That took 4,468 lines, and the README still listed seven known issues, in
which rows were learned twice, skipped or refused. Dozens of `bug-*.md` files each add a rule for the counterexample to the rule before. The cause is not a missing rule. Equal fields can be one event or
two, and only the user knows which.

## Decision

A row is sent only with a proof or a statement ([the rules](../docs/training-files.md)). The client has about 2,100 lines, and the controllers' part about 950.

| Question | Options | Choice |
|---|---|---|
| How a rerun knows which rows a run has sent | Batches numbered by position leave a gap for each skipped batch, and a producer may have 4,096. Numbering only the new rows loses the mapping to rows once the ids have expired. A key for each row without an id would evict real ids, and fail beyond 8 million rows. | A batch claims a range of sequences: the offsets of its rows and of the skipped ones after them. There are no gaps, and the batch size no longer matters. |
| How a longer file finds its earlier runs | By name, a daily `export.csv` has an endless chain, and a renamed copy is not found. | One chain of producers for each first row. The name is in the metadata, because a one-row file can be the start of an unrelated one. |
| Two keys for each row | Two independent keys need two queries, and cannot tell a respelled id from changed values. | One entry with the normalized id and 64 bits of content, half of them for the exact id. Case-sensitive ids, such as base 62 counters, would otherwise be refused with no remedy but to skip them. |
| Concurrent runs | Refusing a batch after any other run's batch serializes all files. | The coordinator refuses only for an equal id, the same source, an expired id of another run, rows that neither ids nor times can compare, or a rollback. |
| Streams in the pages | Controllers migrate a snapshot at different versions, so their pages would differ. | A bounded list of version spans outside the pages. Merging spans can only cause refusals. |
| One statement after an upgrade | `new` says nothing about later files. The time of the upgrade would be a sound horizon, but refuses the next daily file, which covers that day. | `learned-until` is remembered. |
| `--producer-id` | As the batches' producer id, it hides a source from a run with another id. | It only names the source. |

**A source's proof can lapse.** The first plan let a source resume and grow without any check. But if a file is interrupted and its rest is trained as another file, with
a true `--assume new`, then the resumed run learns that rest twice. So a run stores the version of its search, and its remaining and appended rows
are proven against what others have added since. The cost: a growing file without ids or times needs a statement after any other file or stream batch.
That was wrong for appended rows, which are now [proven against all other sources](bug-appended-rows-skip-proof.md).
A run that skipped rows by id or statement gives no such proof, because the skipped ids may have expired, even through its own keys.

## What went wrong

- One hash of each number, rounded to 10 decimals, refused 45 of 1,500 float32 rows that pandas had saved in two formats. The shortest text of a float32 and its exact value
  round differently, and no coarser grid avoids every boundary. Both readings in one key, with 15 and 16 bits, skipped about one changed row in 20,000 of them instead of refusing it.
  Now each reading has a key of its own, with all 32 bits, and a second query is sent only for a known id that the first reading does not match. Such a row takes two entries of a page.
  Not built: bits from the hash of the exact id would leave case-sensitive ids without a remedy, and wider keys would cost memory for every row.
- A spreadsheet's copy of ids with over 15 digits has other valid ids, and was learned again. Normalizing ids to 15 digits would make consecutive long ids collide, so the check uses the column:
  a digit after the 15th is zero by chance with a probability of 0.1. Four such zeros and no exact long id refuse one in 10,000 tiny files of random ids. A run within a file needs 20, because each row may start one, and
  ids with zero low bits end in 0 twice as often. An empty model refuses such a file too, or the original would later be the repeat. Times in nanoseconds can look the same, hence `--assume exact-ids`.
- That rule missed a copy with three long ids. Now a row with a long id has a *rounding key* as well: a hash of the first 15 digits, the length and the values, with one bit for "may be rounded".
  A new row is refused if the key with the other bit is known. Both rows store the same id key, so the coordinator's check covers concurrent runs with no change, and the order of the two files does not matter.
  The cost is a second page entry, so 4.2 million long ids are remembered. Rejected: a key of the prefix alone refuses `...440` after `...441`, and makes a lookup visit every id of a 24-digit counter.
  In a 16-digit counter every tenth id looks rounded and neighbours may have equal values, so an id beside its neighbours counts as exact.
  The rule on the column stays: a spreadsheet that rounds the id also rounds a 19-digit customer field in every row, and then no key matches.
- A copy with a few ids rounded to float64 was learned again, since `411122223333444157` becomes `411122223333444160`, and no column rule can tell: an id with 22 zero bits is a float64 too.
  An id from 2^53 on now has a third key, of its nearest float64 and the values. Its content says which text of that float64 the id is: exact (Python), shortest (JavaScript), 17 digits (C), or none.
  One bit would not do, because JavaScript also changes an id that is a float64. Any two contents conflict, so a row costs three more queries, and 2.1 to 2.8 million such ids are remembered.
  pandas' CSV parser misses the nearest float64 by a few units in the last place. A tolerance would multiply the queries and the refusals, so its result is computed, and gets a fourth key where it differs.
  A counter is exempt only where the ids of one float64 have no gap, since a rounded id leaves one. Two events with equal label, fields and time whose ids are a float64 and a near integer are refused.
  Not found: a copy whose fields have changed too, another parser that misses the nearest float64, and a few ids that were rounded to 15 digits and then written as a float64's exact value.
- A table that was cast to float32 was learned again, with all its ids over 2^24 changed. A rounding key would halve the remembered ids of most tables, and would miss a copy whose times were cast too.
  A cast changes a whole column, so the rule on the column now counts the zero bits of float32 values as it counts zero digits. Ids of under eight significant digits are no evidence, or a counter in steps of ten would be refused.
- One to three float32 ids are no evidence by themselves: refusing them would refuse one in 8 to 64 files of one nine-digit id. But few such ids have few originals, so `train` now queries each of those with the row's values.
  It stores nothing, and an ordinary file with any other large id sends no query. Still learned twice: an original after its copy, and a few copies among exact ids. Both would need a further query for every row
  of most tables, and would refuse equal neighbours of a counter.
- An id that was printed with `%.16g` and expanded again has another nearest float64 than its original, so the float64 key missed it. The 15-digit key now has a third content, for zeros after the 16th digit, and any two conflict.
  Giving it the content of a 15-digit id would hide a spreadsheet's copy of times in microseconds. It costs a long id one more query.
- An empty model learned the overlap of two files of one command twice. Overlapping time ranges alone are no evidence, since part files interleave, and equal rows without a time are none either.
  An equal row with an equal time is, and so is a file that is a prefix of another. `--assume new` does not override that, because jobs beside a stream always pass it.
- A remembered statement counted as proof, and so overrode a later statement that corrected it.
- A search that read a source's runs just before another run's first batch, and the horizon just after it, refused a valid file. It is now repeated.
- A query for the undone batches of a run read the pages, and so failed once they had expired. The producer query's `rolled_back_ranges` replaced it.
- The property test passed at once, which proved little. Of nine checks that were disabled in turn, it missed two in 40 seeds: the exclusion of two runs of one source, which matters only with a
  statement, and a rollback whose undone batches are unknown. Each now has a test of its own. With all checks on, 600 seeds pass.

## Measurements

Generated CSV rows with an id, a time and three fields; 5,000 neurons on one server; 4 cores of a busy 32-core machine, shared with tests. "Next" is a second file of as many new rows, and "again" is the first
file once more. Cells give seconds, and the CPU seconds of `train` in brackets. The 200,000 rows ran three times, alternating, and the 2 million only once.

| Rows | Program | First | Next | Again | Peak MB |
|---|---|---|---|---|---|
| 200,000 | `e6a0ecc` | 17.8 to 19.4 (2.8) | 20.5 to 22.0 (2.9) | 1.8 to 2.1 | 42 |
| | No columns | 14.7 to 16.5 (0.7) | 14.9 to 15.7 (0.6) | 0.3 to 0.4 | 29 |
| | Id and time | 14.2 to 16.3 (1.0) | 14.0 to 20.4 (0.9) | 0.5 to 0.7 | 40 |
| 2,000,000 | `e6a0ecc` | 156 (21) | 247 (19) | 25 | 352 |
| | No columns | 122 (4.9) | 115 (5.3) | 3.1 | 125 |
| | Id and time | 140 (9.2) | 134 (8.9) | 6.0 | 238 |

Over 90% of a run with new rows is now the steps. Reading the second 2 million rows and searching for their ids took 9 s, against 32 s. The client sorts the ids,
and a page's filter is indexed by their high bits, so that a query touches few cache lines of each page.

One run checked the real limits, with `--step-rows 10000`. A file of 9 million rows took 289 s, and the first 528,000 ids expired. An extract of those was refused, and
the whole file was skipped in 27 s. A window of 1 million known and 200,000 new rows needed no option, and took 16 s.

## The rules for rounded ids

Without `--assume exact-ids`, `train` refuses:

- Two rows with the same label, fields and time, if one's id is the other's truncated or rounded to 15 or 16 digits, or its float64 (the nearest, or that of pandas' CSV parser), written exactly or with the shortest or 17 digits. Either may be the learned one, or both may be in the command. An id within a run of consecutive integers counts as exact.
- A file whose long ids have only zeros after the 15th digit: all of them, with 4 such zeros in total, or consecutive ones with 20. This finds a copy whose fields have changed too.
  The [float64 of such an id](bug-twice-rounded-ids-learned.md) counts as 0.3 to about 2 zeros.
  With fewer zeros, a row with another id and other values is a new event.
- Likewise, ids over 2^24 that are float32 values, as after a cast of the table. Three ids of nine digits suffice to show that, and 14 just above 2^24.
  With fewer, a row is refused if a learned row has its label, fields and time, and an id that the cast turns into its own.
  So is [the original](bug-original-of-float32-copy-learned.md) of such a learned row.

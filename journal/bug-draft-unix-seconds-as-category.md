# `draft` confused Unix times, dates and ids, without a word

Also `draft-account-number-as-timestamp`, found like this one by a model testing with public tables, and `draft-dates-become-categories` and
`draft-long-ids-numeric`, found by a model testing the file commands.

**How it showed.**

| Column | Drafted as |
|---|---|
| Unix seconds at 0.6 rows a second | Categorical; the next day's AUC was 0.497, against 0.740 for ISO times |
| Account numbers from 1.2e9 to 1.9e9 | A timestamp |
| Dates with one `0000-00-00` or `9999-12-31`, or written as `31.03.24` or `31MAR2024` | Categorical |
| Unix times with one `0` | Numeric |
| Card numbers with one `0`, and signed 64-bit hashes | Numeric |

**Cause.** Each rule was "every cell" or "the minimum", which one placeholder defeats. Times and ids were told apart by repeats alone, although busy
times repeat and a sample of many accounts does not.

**Fix.** The profile counts cells instead. Integers in the range of Unix times are a timestamp if they follow the order of the rows, or rarely repeat and span at most
10 years, unless the label rate jumps between neighbours. No rule can separate sorted order numbers from times, so such a column always gets a warning that names the
choice. A column of times with a cell that a timestamp field would refuse is left out, with that cell's line.

Leaving out every shuffled column of Unix times was considered. It would have dropped a usable field from each table that is not in time order.

The first patterns for more date formats checked neither the month's number nor its name. A model testing the fix found sort codes such as `20-39-96` left out as dates, and that placeholders in
most rows still hid a column of dates (`draft-date-heuristics`).

**Tests.** `CodesThatResembleDatesStayAndFrequentPlaceholdersAreNamed`, `RepeatedUnixTimesInRowOrderAreTimestamps`, `AccountNumbersInTheRangeOfUnixTimesAreIds`, `PlaceholdersDoNotChangeTheTypeOfTimes`,
`DatesInOtherFormatsAreLeftOut` and `LongIdsAreCategoricalWhateverTheirSignAndPlaceholders`.

**Cost.** A warning for correct Unix time columns too. Stored models do not change.

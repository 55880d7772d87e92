# Drafting a model from a file

**Problem.** A model file needs each column's type, and two kinds of column do harm without any error: a row id fills
the input layer with noise, and a label leak gives a perfect loss and a useless model.

- **Leave out, or only warn.** A warning scrolls away while the command's output is redirected, so suspect columns are
  left out, as commented lines that the user can restore.
- **Leaks.** Label purity for each value would flag every row id. So each half of the sample is predicted from the
  other half's label rates, and an AUC of 0.99 is a leak. That also finds a column that is filled for positives only. It
  misses a leak that covers part of the positives, or needs two columns.
- **Row numbers.** The first rule for shuffled row numbers, "all distinct", would have dropped amounts in cents from small files,
  so it also requires a dense range.
- **Sample.** The first rows of a sorted file mislead, so it is uniform over the file. Whether a column is numeric is
  checked on every row, because one bad cell makes `train` refuse the file.

On the Fraud Detection Handbook's 1,754,155 rows the draft took 5.6 s on one core. Of eight columns it kept exactly
`CUSTOMER_ID`, `TERMINAL_ID` and `TX_AMOUNT`, and named `TX_FRAUD_SCENARIO` as a leak. The rules were written with
that file's header in view. On the 15,732 audited sales reports it kept all four columns, and one shuffled pass
gave an AUC of 0.866 on the second half. With the unit price as a field, `docs/model.md` reports 0.947: a draft derives
no fields.

## Integers: ids or quantities

At first the name decided, so `department` or `cc_num` became numeric and hundreds of ids shared a few buckets. The test
set is 53 integer columns of 13 public tables under neutral names: 19 ids, 8 of them made by numbering a text column,
and 34 quantities.

| Rule | Ids right | Quantities right |
|---|---|---|
| The name | 0 of 19 | 34 of 34 |
| The encoding with the better held-out AUC, then a smooth histogram (first 7 tables) | 9 of 11 | 14 of 22 |
| Label continuity, then round values, a low median or a smooth histogram | 19 of 19 | 25 of 34 |
| The same, with a narrow interquartile range for the low median (chosen) | 19 of 19 | 31 of 34 |

- Comparing AUCs looked like the direct answer, and failed on the sales reports. The quantity predicts only together
  with the value, so alone its exact values won, 0.57 to 0.51. The product's buckets won, 0.64 to 0.51. That draft
  trained to an AUC of 0.794, against 0.832 with all columns numeric and 0.884 with the right types, which the chosen
  rule finds.
- Label continuity asks whether adjacent values have label rates as alike as rows of one value do. It also finds ids
  that are numbered by frequency, whose histogram is as smooth as a quantity's.
- The limits were fitted on these columns, so expect more errors elsewhere. The three misses are a flight's distance,
  which does identify its route, and two evenly distributed rates. A uniform quantity that says nothing about the label
  cannot be told from an id, so a choice by shape alone gets a warning.
- The row number rule missed large files, because a few of 200,000 32-bit hashes collide. The name had hidden that.

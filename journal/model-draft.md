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

## Millions of ids

In a sample of 200,000 rows, 2.2 million cards with four rows each are 97% distinct, so the card was left out as a row id. It was worse for integer cards: in a generated file of 5 million rows they
became a numeric field, without a warning.

| Option | Result |
|---|---|
| A larger sample of rows | Not built: it only moves the limit |
| HyperLogLog over all rows | Not built: the row id rules ask whether 95% or 99.9% of the values are distinct, which is within its error |
| A sample by hash of the value, with each value's rows | Chosen. Unique values give exactly one row each. It estimated 1.41 million for 1.5 million cards |

A sample by value can miss one frequent placeholder, so a column counts as repeating if either sample says so. The rule for shuffled Unix times keeps the sample of rows, since a busy system's seconds all
repeat. Hashing every cell costs time: 3 million rows of 6 fields took 5.3, 6.5 and 7.0 s against 4.1, 5.4 and 5.9 s, on a busy machine, in the same memory.

The 5 million rows then trained to a second-half loss of 0.0510, where the base rate gives about 0.074. The draft also crossed the card with the amount, which has no effect: the additive model fits rare ids
too weakly, so their effect shows in their pairs. Without that cross the loss was 0.0508, and the rule was left as it is.

## Room for new ids

With 20 inputs for each sampled value, a model drafted from 8,000 cards had 100,000. After 160,000 more cards most inputs were trained, so unseen cards inherited the scores of compromised ones.

| Option | Result |
|---|---|
| Always 2 million inputs | Not built: 0.7 GB on each replica for a table of three columns |
| Ids on linear inputs, which take a tenth of the memory | Not built: at its rate, an output weight alone moves a logit by about 0.4 in a card's four rows |
| Extrapolate the arrival of new values | Not built: a shuffled file, or one short period, does not show it |
| 100 inputs for each category up to 2 million, then 7 | Chosen. 0.27% of the unseen cards score above 0.1 |

It costs memory. For 600,000 of the handbook's payments, a default local cluster takes 2.1 GB instead of 0.9 GB, and starts in 1.3 to 1.5 s instead of 0.7 to 0.8 s. Its loss fell from 0.0117 to 0.0116.

No fixed size suits every growth, so the status reports the share in use. A counter at the gateways would be lost in a restart and wrong after a rollback. Servers instead count the first 4,096 inputs whose
square sum is above 0, which follows the parameters and is the same in every layout. The limit of 25% is a judgement: with 2% of the cards compromised, 0.5% of new cards then inherit such a score.

## Fractions in a category

A model refuses `1.10` in an undeclared category. A column of numbers alone is numeric, so a category with fractions also has text. If that has a dot between digits, as in `1.2.3` or `V57.1`, dots separate the parts of a code
and the field is verbatim. Otherwise it is decimal, as before, unless the labels tell two spellings apart.

## Accuracy after these changes

The tables of `docs/accuracy.md` were rebuilt from their packages, with a new shuffle, and trained once with each release's draft. These are second-half losses.

| Table | `e6a0ecc` | New | Drafted from the first half: `e6a0ecc` | New |
|---|---|---|---|---|
| churn | 0.2008 | 0.1858 | 0.2083 | 0.1925 |
| insurance | 0.4382 | 0.4395 | 0.4383 | 0.4399 |
| vocabulary | 0.5882 | 0.5879 | 0.5891 | 0.5881 |
| wages | 0.1717 | 0.1717 | 0.1725 | 0.1719 |
| fertility | 0.6431 | 0.6426 | 0.6431 | 0.6426 |
| fertility, steps of 4,000 and 40,000 rows | 0.6433, 0.6473 | 0.6425, 0.6462 | | |
| generated 100 | 0.1245 | 0.1244 | Equal drafts | |
| generated 20 | 0.2389 | 0.2391 | 0.2397 | 0.2398 |
| generated 20, steps of 4,000 and 40,000 rows | 0.2445, 0.2484 | 0.2412, 0.2504 | | |
| The audited sales, a tuning table | 0.0970 | 0.0963 | 0.1022 | 0.0984 |

The nine other tables that were trained gave equal losses. Generated 6 got the same encoding and network, and was not trained. Over all rows, no loss rose by more than 0.2%.

## The rules as of dd71d737

| A column | Becomes |
|---|---|
| Of text | Categorical |
| Of numbers with fractions | Numeric, also if some cells are damaged: a warning names the first, and `train` refuses them |
| Of integers with a leading zero, or with 10 or more digits apart from a few cells and the placeholders 0 and -1, or whose label rate jumps from each value to the next | Categorical |
| Of at most 32 repeated integers, or of integers in a narrow range | Categorical, unless the label rate follows their order |
| Of integers that rarely repeat, or whose label rate changes smoothly | Numeric |
| Of other integers | Numeric if they are often round, have thin tails or a smooth histogram, and otherwise categorical. A warning asks you to check it. |
| Of ISO 8601 dates or times | A [timestamp](../docs/features.md#timestamps). It is left out if it has another date format, or a cell such as `0` or `0000-00-00` |
| Of integers that are Unix times from 2005 to 2039 | A timestamp if they follow the order of the rows, or rarely repeat and span at most 10 years. Otherwise, or if the label rate jumps between values, categorical. Ids can look the same, so a warning asks you to check it, unless all are whole minutes. |
| Nearly unique and categorical, a permutation of row numbers, or of sorted numbers; from 100 rows on | Left out, as a row id or timestamp |
| That alone predicts the label with an AUC of 0.99 on held-out rows; from 10 rows of each label on | Left out, as a label leak |
| Empty, constant, unnamed, named twice, or of JSON objects or arrays | Left out |

| Key | Rule |
|---|---|
| `quantiles` | For the first 1,000 numeric fields, from 100 values on |
| `weight` | Higher for a field whose values differ more in their label rates, and lower if most rows share few values. A value that 90% of the rows have is `common`, and only it gets the lower weight |
| `absent_weight` | For a field that at most half of the rows lack, if their label rate clearly differs |
| `verbatim` | For a column in which values such as `1.1` and `1.10`, or `None` and an empty cell, have clearly different label rates, and for a category that has both fractions and codes such as `1.2.3` |
| `decimal` | For any other category that has fractions |
| `crosses` | Up to 64 pairs of the 32 strongest fields, if they predict what the fields alone do not |

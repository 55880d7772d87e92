# Drafting a model from a file

**Problem.** A model file needs each column's type, and two kinds of column do harm without any error: a row id fills
the input layer with noise, and a label leak gives a perfect loss and a useless model.

- **Leave out, or only warn.** A warning scrolls away while the command's output is redirected, so suspect columns are
  left out, as commented lines that the user can restore.
- **Leaks.** Label purity for each value would flag every row id. So each half of the sample is predicted from the
  other half's label rates, and an AUC of 0.99 is a leak. That also finds a column that is filled for positives only. It
  misses a leak that covers part of the positives, or needs two columns.
- **Integers** are codes or quantities, and the values rarely tell. The name, leading zeros and a small set of values
  decide. The first rule for shuffled row numbers, "all distinct", would have dropped amounts in cents from small files,
  so it also requires a dense range.
- **Sample.** The first rows of a sorted file mislead, so it is uniform over the file. Whether a column is numeric is
  checked on every row, because one bad cell makes `train` refuse the file.

On the Fraud Detection Handbook's 1,754,155 rows the draft took 5.6 s on one core. Of eight columns it kept exactly
`CUSTOMER_ID`, `TERMINAL_ID` and `TX_AMOUNT`, and named `TX_FRAUD_SCENARIO` as a leak. The rules were written with
that file's header in view. On the 15,732 audited sales reports it kept all four columns, and one shuffled pass
gave an AUC of 0.866 on the second half. With the unit price as a field, `docs/model.md` reports 0.947: a draft derives
no fields.

## Files as users save them

We rewrote three samples in 172 ways (delimiters, quotes, line ends, titles, number formats, damaged cells) and scored
each. Every rejection named a cause. Three kinds changed the output with no message, and stay so:

| Change | Why it stays |
|---|---|
| Another Unicode normalization form; a no-break space for a space | A categorical key is the exact text, in files as over HTTP |
| A totals row | `score` prints one line for each row. `train` and `draft` refuse it, because it has no label |

The same check found that `draft` made a column of numbers like `1.234,5` categorical in silence. It now warns.

# Reading a file as its author meant

**Problem.** `score` dropped a row of empty cells, so later scores belonged to other rows. With `--positive`, `nan` and
`pending` were learned as negatives. Renamed JSON keys gave rows without fields. All of these exited with 0.

## Labels

A rare label cannot be told from a stray one by its count, so the set is closed: the positive label and one other, or
those that `--negative` names. The first other label in the file may itself be the stray one, so the error names both.

## Rows that are grouped by label

The mean score after one pass over 20,000 generated rows, of which 4.7% are positive:

| Order | Mean score | Now |
|---|---|---|
| Random | 0.049 | Accepted |
| All positives last, or first | 0.933, 0.000 | Refused |
| 10 or 30 positives moved to the end | 0.061, 0.085 | Accepted |
| 100 or 300 positives moved to the end | 0.145, 0.387 | Refused |
| 1,000 negatives moved to the end | 0.018 | Accepted |
| 5,000 negatives moved to the end | 0.004 | Refused |

Counting label changes would miss confirmed fraud that is appended to a mixed file, so the check uses the longest run.
An improbable run alone is not enough, because one stolen card gives one. Shuffling by default would discard time order,
which online learning needs under drift, and only the user knows whether a long run really happened.

Refusing every run of 100 positives also refused an attack wave that the limits drafted from the same file allow. The harm depends on the rows that follow it.
With 300 consecutive positives among 40,000 rows, of which 2.9% are positive, the mean score was 0.083 after 1,000 further rows, 0.055 after 3,000 and 0.033 after 20,000, against 0.034 without the wave.
A wave of 1,200 gave 0.038 after 12,100 further rows.
So a run of the rarer label passes if the drafted limit allows it and 3,000 rows follow, or ten times its length if that is more. They must have 20 runs, or a file with all fraud first would pass.

## The header

Taking the first line that names any column made `Merchant,All` the header for `train`, but not for `draft`, which
knows only the label. The best of the first 20 lines is the same for both. That search could skip real rows above a
header that `sort` has moved, so a line there that is as wide as the header and has a number is an error.

## Matrix Market

Of 39 spellings of one matrix, `import` accepted 24 that SciPy 1.18 rejects. In a `.mtx` file it now accepts one, a byte
order mark. It also rejects five that SciPy accepts, such as `0,5`, and `0.5` in an integer matrix. A matrix with neither
its first line nor that extension is still read as an edge list.

## Files as users save them

We rewrote seven samples (delimiters, quotes, line ends, titles, number formats, damaged cells) for `train`, `score`,
`draft`, `inspect`, `import`, `bench` and `init`, in 765 runs. They showed that `draft` ignored JSON values that `train`
refuses, and made amounts such as `$5.20` categorical. These kinds change a score with no message, and stay so:

| Change | Why it stays |
|---|---|
| Another Unicode normalization form; a curly apostrophe for a straight one | They are different categories, in files as over HTTP |
| A totals row | `score` prints one line for each row. `train` and `draft` refuse it, because it has no label |

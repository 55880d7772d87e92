# Row weights

## Problem

Fraud teams keep a fraction of the good rows. The model then learns the sample's label rate: with a tenth of the negatives of the
Fraud Detection Handbook, the mean score was 2.7 times that from all rows, although the feed limit took 164 rows' weight.

## Design

The feed limit already multiplied each row's output error by a weight for its label, so a row's own weight is one more factor there.
No kernel and no payload changed. Three other places had assumed that a row counts once:

| Place | Now |
|---|---|
| The base rate divides by the row count | It divides by the sum of the weights. Otherwise a step of heavy rows could move the rate beyond 0 or 1. |
| The feed limit counts rows and errors | Both are weighted, so the sample looks like its whole period, and a few heavy frauds like many. |
| `draft` derives the feed limit from the label ratio | The ratio is weighted. |

Passes report the sum of `weight - 1`. It is 0 without weights, so such steps keep their bytes and their bits, and the arithmetic keeps its version.

Runs of one label and activity regulation still count rows. A sample's runs of the common label are only shorter, and regulation bounds the work for each row.

The bound is 1024: the output bias's gradient sums up to 2^20 errors, each at most its weight, and must stay below 2^31. Every other term is clamped already.

## Measurements

The handbook's first 650,000 rows, a model drafted from all of them, `neurocut train`, and then the scores of the next 50,000 rows, of which 0.836% are fraud:

| Trained on | Mean score | Against all rows | AUC | Average precision |
|---|---|---|---|---|
| All rows | 0.00854 | | 0.935 | 0.71 |
| A tenth of the negatives, without weights | 0.0233 | +172% | 0.934 | 0.46 |
| The same at weight 10, 12 samples | 0.00869 on average | -19% to +21%; 11 within 20% | 0.924 to 0.940 | 0.45 to 0.52 |
| A hundredth without weights | Refused as a feed of one label | | | |
| A hundredth at weight 100, one sample | 0.00831 | -3% | 0.928 | 0.41 |

Weights remove the bias. They do not restore the average precision, and one version's mean score varies by about 12% between samples.
The feed limit took the weight of 4 to 33 rows from the weighted samples, and of 16 from all rows.

## What failed

The first build failed each step in which a weighted error exceeded 1. Servers validate a backward request's output errors, and that bound
was a literal 1, which a search for the named limits had missed. The reference has no such check, so only a cluster showed it.

`train` first forgot the weight column between runs, although it remembers the id and time columns. A second file without the option raised the mean score
from 0.0152 to 0.0252, and could not be trained again. The cluster now remembers that column too.

## Bias or noise

One version's mean score was up to 21% off, which might have been a bias. So eight versions of each run, from row 510,000 to 650,000 of the handbook, each scored the next 20,000 rows.
The figures are the mean score over those rows' fraud rate.

| Trained on | Mean | Standard deviation between versions | Range |
|---|---|---|---|
| All rows | 1.00 | 0.08 | 0.87 to 1.08 |
| A tenth of the negatives at weight 10, six samples | 1.03, with 0.98 to 1.11 for single samples | 0.08 to 0.14 | 0.80 to 1.36 |

About 0.075 of each deviation is chance in the 175 scored frauds. The error changes its sign from one version to the next, and the mean is within two standard errors of 1. So it is noise:
each kept negative moves the parameters ten times as far. The code is unchanged, and the documentation states the deviation.

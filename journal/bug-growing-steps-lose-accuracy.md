# Steps that grew lost accuracy on drifting files

**Found by** a model doing a fraud team's daily work. On a public table of insurance claims, the AUC fell from 0.846 with `e6a0ecc` to 0.775, and `--batch-rows 100` restored it.

**Cause.** [Steps grew](file-steps.md#steps-that-grow) to 1,600 rows if the labels of neighbouring blocks looked independent. Fraud can move from one merchant to the next at a steady rate, and the labels then show nothing.

**Fix.** Steps keep the base size. Sizing them by the measured loss was not built: a reply shows the loss of one size only, not what a smaller step would have reached, and `evaluate` must plan the same steps without replies.
`--step-rows` still trades accuracy for speed.

**Test.** `DefaultStepsAreSingleBatchesThatGrowOnlyToTheBaseSize`. On 15,000 generated payments whose compromised merchant changes every 400 rows, the default now gives the loss of `--batch-rows 100`. The insurance claims were not run again.

## Measurements

Log loss of all rows, and of the second half, in single runs. The public tables were rebuilt from their R packages, with a new shuffle where they have no order. So those are compared with the releases on the same files.
The other figures of `e6a0ecc` are those of [accuracy.md](../docs/accuracy.md), as is that of `fertility`. `0d6a6ae6` also has changes of `draft`.

| Table | `e6a0ecc` | `622ba7d2` | `0d6a6ae6` |
|---|---|---|---|
| dna | 0.3070, 0.2158 | 0.3050, 0.2152 | 0.3070, 0.2158 |
| churn | 0.2623, 0.2008 | 0.2487, 0.1858 | 0.2487, 0.1858 |
| satellite | 0.1864, 0.1687 | 0.1884, 0.1725 | 0.1864, 0.1687 |
| insurance | 0.4488, 0.4382 | 0.4488, 0.4395 | 0.4500, 0.4405 |
| weather | 0.1472, 0.1006 | 0.1483, 0.1012 | 0.1485, 0.1015 |
| vocabulary | 0.5791, 0.5881 | 0.5785, 0.5877 | 0.5785, 0.5877 |
| wages | 0.1843, 0.1717 | 0.1856, 0.1728 | 0.1843, 0.1717 |
| stops | 0.3001, 0.2989 | 0.3011, 0.2998 | 0.3007, 0.2996 |
| shuttle | 0.0037, 0.0006 | 0.0037, 0.0006 | 0.0037, 0.0006 |
| earnings | 0.6496, 0.6462 | 0.6501, 0.6464 | 0.6496, 0.6462 |
| movielens | 0.6004, 0.5839 | 0.6004, 0.5839 | 0.6004, 0.5839 |
| fertility | 0.6440, 0.6423 | 0.6429, 0.6425 | 0.6430, 0.6426 |
| generated 3 | 0.1984, 0.1922 | 0.1984, 0.1921 | 0.1984, 0.1922 |
| generated 400 | 0.2370, 0.2331 | 0.2370, 0.2332 | 0.2362, 0.2322 |
| generated 100 | 0.1194, 0.1245 | 0.1194, 0.1245 | 0.1192, 0.1243 |
| generated 20 | 0.2456, 0.2389 | 0.2460, 0.2393 | 0.2457, 0.2392 |
| generated 6 | 0.1738, 0.2187 | Not run | 0.1739, 0.2188, on `04f058ff` |

**Cost.** Seconds of `train` in three alternating runs, with one server on 4 cores, at a load average of 100 to 200 on 32 cores. Files with few positives never had larger steps.

| File | `622ba7d2` | `04f058ff` | Steps |
|---|---|---|---|
| 20,000 generated rows, 5% positive | 0.7, 2.0, 0.7 | 1.6, 1.5, 1.9 | 74; 201 |
| 200,000 of those | 4.4, 3.7, 3.2 | 13.7, 13.1, 12.6 | 174; 1,015 |
| 200,000 of the handbook's payments, with ids and times | 14.8, 12.8, 12.4 | 11.9, 11.2, 12.9 | About 1,020 in both |

## Accuracy needs that cost

`evaluate` of `622ba7d2`, whose steps grow to 400 to 1,600 rows, ran beside one with the base size, on the same drafted models and with no label delay. All tables have 4% to 9% of positives.
Single runs; one table on which both took the same steps differed by 0.6%.

| Table | Log loss that growing steps add: all rows; the second half |
|---|---|
| The handbook's payments in time order, with 15% of the negatives | **19%; 26%** |
| The same, shuffled | 2.5%; 1.5% |
| The sales reports, shuffled | 0.7%; 2.3% |
| Generated: the range of fraudulent amounts moves every 3,000 rows | 11%; 11% |
| Generated: only an interaction of two fields changes, every 5,000 rows | 10%; 9% |
| Generated: the compromised merchant changes every 400, 4,000 or 20,000 rows | 2% to 7%; 2% to 7% |
| Generated: a weak attack on one of 500 merchants | 0.1%; 0.1% |
| Generated, with 2 or 9 change points | 0.9%; 0.7% to 0.9% |
| Four generated tables without drift | At most 0.1% |

We considered a linear model in the client that measures the loss of each step size, and did not build it. It cannot see the changing interaction. A test of the rows' order would also pass the shuffled tables.

`ingest` had seemed [up to 20% slower](ingest-broker-requests.md#cost) too. In 15 alternating pairs on two busy cores, `08100eaa` took 0.72 to 2.3 times as long as `622ba7d2`, and 1.02 in the median. The noise hides any cost of that size.

# Quantiles, weights and crosses

**Problem.** On tables that the defaults were not tuned on, the drafted model lost to Vowpal Wabbit. Four buckets for each power of two erase a field with a narrow range:
on diamonds the loss was 0.572 against 0.309.

**Method.** The tables were split before any tuning. The first 600,000 rows of the handbook's payments, the sales reports, flights, adult, letter, lending, insteval, tic, diamonds, spam
and three generated tables with 3, 30 and 400 fields were for tuning, by coordinate search on the prototype of `update-rules.md`. The others in `docs/accuracy.md` were first scored after
the defaults were frozen.

Change in the second half's log loss without one part of the design, from single runs:

| Without | Geometric mean | Median | Worst table |
|---|---|---|---|
| Everything, also the update rules | +25.8% | +5.5% | +80% (spam) |
| Everything that `draft` adds | +17.4% | +4.6% | +62% (diamonds) |
| Crosses | +1.9% | 0 | +14% (letter) |
| Weights by a field's effect | +1.3% | +0.1% | +16% (handbook) |
| The discount of frequent values | +0.5% | 0 | +7% (spam) |
| Fine buckets | +0.3% | 0 | +2% (handbook) |
| Hour and weekday (two tables have a time) | -0.1% | 0 | +0.4% (flights) |

The rest of the second line is mostly the quantiles. Crossing numbers in intervals of 2 positions instead of 3 then gained another 0.7%.

## What decided the design

- **Steps are few.** A file of 10,000 rows is 100 steps, and inputs that most rows share all move the logit the same way in each. Spam has 57 fields that are mostly 0, and oscillated at any rate that
  suited its rare values. Hence the centred deviation, and the discount of tied values and of nearly constant categories.
- **No rate suits all ids.** Weighting fields by their number of values took the handbook from 0.0133 to 0.0099, and flights from 0.507 to 0.551. Terminals matter, and tail numbers do not. The weight
  has to come from the labels, so `draft` estimates the variance of each field's effects.
- **Crosses need no connections.** With their own range of inputs, 64 crosses cost 64 output weights.
- **A draft sees labels.** Crosses chosen on all rows appeared to take tic from 0.2184 to 0.2136. Chosen on the first half with a stricter test, none was left. So the prototype drafted from
  the first half only, and the comparison has that control.
- Of the numeric bases, the deviation with interpolated quantiles beat either alone, plain quantile buckets, and 3 or 7 cosines of the rank, which overshot. A second level of buckets added nothing.
- An hour and a weekday that do not matter cost a little: the handbook's loss is 2% higher with them. Before fields had weights it was 23%.

Tuning the rates for each file in `draft` was not tried. It would multiply the draft's time, and fit the rows that `train` then reports on.

## On a cluster

Second-half loss of single runs:

| Model | sales | adult | insteval |
|---|---|---|---|
| Version 2, fields only | 0.1875 | 0.3089 | 0.6350 |
| Version 3, fields only | 0.1523 | 0.3056 | 0.6341 |
| The draft | 0.0970 | 0.3024 | 0.6247 |
| The draft with three sparse layers | 0.1001 | 0.3057 | 0.6279 |

So a draft has no sparse layers.

On the second half of the 16 held-out tables where both ran, the new draft beat the old one with version 2 every time. On all rows it lost once, on weather (0.147 against 0.135), and
five tables lost to Vowpal Wabbit. The first steps are the weak part, and dna, with 180 binary fields and 32 steps, is the worst case. Nothing was tuned for them, so that those figures stay held out.

## Cost

CPU seconds of a default local cluster on 10 cores, as the range of alternating runs:

| Table | Runs | `train`, old draft | New | `score`, old draft | New |
|---|---|---|---|---|---|
| handbook, 200,000 rows | 1 | 40.9 | 11.0 | 5.5 | 0.8 |
| letter, 16 fields | 3 | 2.5 to 3.3 | 1.4 to 1.9 | 0.41 to 0.51 | 0.29 to 0.37 |
| 30 fields, 60,000 rows | 3 | 10.0 to 10.5 | 6.8 to 8.1 | 1.3 to 1.5 | 0.9 |
| 400 fields, 10,000 rows, 32 dense neurons | 3 | 9.4 to 10.2 | 12.9 to 14.5 | 1.6 to 1.7 | 1.4 to 1.8 |
| The same with 16 | 3 | 9.4 to 10.2 | 8.6 to 9.7 | 1.6 to 1.7 | 1.4 to 1.5 |

With 400 fields, `score` still takes longer: 0.71 to 0.76 s against 0.53 to 0.61 s. An old draft under version 3 took from 13% less to 10% more CPU to train than under
version 2, and from 13% less to 31% more to score, with a median of 12% more. The cause is not known; more dense neurons may stay active.

The 16 dense neurons for wide tables are the only change after the freeze. They cost 0.3% on the tuning table. The one held-out table that they affect, seed 1003, had given 0.1262
against Vowpal Wabbit's 0.1406 and LightGBM's 0.1299, and was replaced with a fresh seed.

## Rare values of a nearly constant field

The discount above scaled a whole field by one minus the probability that two rows match. A flag on 0.5% of the rows, with 40% fraud, so got a weight of 0.02 and scored
like every other row. Now the value of at least 90% of the rows keeps exactly that weight, as `common`, and the others get one from their own effects. Measuring those without the common
value matters: it has nearly the base rate, and its many rows hide the variance of the rest. `inputs_per_row`, and so every rate, follows the common weight and stays as it was.

Second-half log loss of single runs, by the share from which a value is common. The first five tables were generated after the design was fixed. In brackets is the mean score of flagged
rows, whose true rate is 0.40.

| Table | `e6a0ecc` | 90% (chosen) | 60% |
|---|---|---|---|
| A flag of 0 or 1 on 0.2% of 100,000 rows | 0.0603 (0.011) | 0.0581 (0.30) | The same |
| A text flag on 50 of 100,000 rows | 0.0561 (0.010) | 0.0559 (0.16) | The same |
| Three values, with 85%, 14.5% and a flag on 0.5% | 0.0615 (0.38) | The same | 0.0614 (0.39) |
| 30 flags, 100,000 rows | 0.0909 | 0.0885 | The same |
| 200 flags, 20,000 rows | 0.5606 | 0.4591 | The same |
| kernlab's spam, with word counts as present or absent | 0.1949 | 0.1798 | 0.1554 |
| churn | 0.2008 | 0.1858 | 0.1838 |
| dna; over all rows | 0.2158; 0.3070 | The same | 0.2160; 0.3658 |

A lower share helps spam, but dna's first steps then overshoot: 19% worse over all rows at 60%, and 11% at 80%. So the first guess, 90%, stayed.

A first test expected 0.5 for a flag and got 0.78, which looked like overshoot from the weight of 2.4. It was not. Over six seeds the scores ranged from 0.37 to 0.65 with that weight, and from 0.39 to 0.61
with a weight of 1: a value's score follows its latest rows. With 40 flagged rows, the weight of 2.4 gave them a loss of 0.77, 1.5 gave 0.80, and 1 gave 0.95.

Timestamps and crosses are still discounted as a whole. A cross is nearly constant only if all its fields are.

## Absent values

A rare flag is often an empty cell: a check that has no result, or a device that is unknown. Such a row set no input, so the model could learn its label rate only by lowering
every value of the field and raising the bias. With 40% fraud among 0.5% of 60,000 rows, those rows scored like all others. `absent_weight` gives them an input. `draft` measures
absence like a field of one value, and writes the key at a z-score of 10, which chance gives about one field in 10,000. So a table with values that are absent at random gets the same draft as before.

Single runs. The log loss is that of the second half, and the score is the mean of the rows that lack the field, after training.

| What is absent | Share, and its label rate | Without the key: log loss (score) | With it |
|---|---|---|---|
| A constant text | 0.5%, 0.40 | 0.0558 (0.010) | 0.0499 (0.45) |
| One of 7 categories | 0.5%, 0.40 | 0.0497 (0.11) | 0.0458 (0.30) |
| One of 5,000 cards | 0.5%, 0.40 | 0.0577 (0.011) | 0.0516 (0.42) |
| The same | 20%, 0.05 | 0.0809 (0.015) | 0.0749 (0.044) |
| An amount | 0.5%, 0.40 | 0.0534 (0.013) | 0.0484 (0.43) |
| 30 numbers together | 0.5%, 0.40 | 0.0533 (0.012) | 0.0488 (0.51) |
| The same | 20%, 0.05 | 0.0761 (0.049) | 0.0760 (0.036) |
| The same | 40%, 0.001 | 0.0319 (0.0045) | 0.0311 (0.0008) |
| The audited sales reports, shuffled | | 0.1011 | 0.0910 |
| weather | | 0.1009 | 0.1012 |

The 30 inputs of a failed join could have overshot together, but did not. The drafts of stops, vocabulary, and the generated tables of 20, 100 and 400 fields got no such key. The other
tables of the accuracy page were not drafted again.

## Further accuracy figures

[accuracy.md](../docs/accuracy.md) has the method.

### Longer label delays

With `train --step-rows`, on the second half. A table that has only a few steps favours Vowpal Wabbit.

| Table | Rows in a step | neurocut | Vowpal Wabbit | With `-q ::` | All rows, against the better one |
|---|---|---|---|---|---|
| fertility | 4,000 | **0.6429** | 0.6449 | 0.6439 | 0.6620 against 0.6463 |
| fertility | 40,000 | 0.6467 | 0.6449 | **0.6438** | 0.6937 against 0.6523 |
| generated 20 | 4,000 | **0.2433** | 0.2534 | 0.2612 | 0.2534 against 0.2617 |
| generated 20 | 40,000 | 0.2569 | **0.2566** | 0.2656 | 0.2699 against 0.2942 |

### Changes since `e6a0ecc`

`draft` has changed, `train` takes [larger steps](file-steps.md#steps-that-grow), and the [feed limit](../docs/guards.md#feeds-of-one-label) can lower the weights of rows.
Each version used its own `draft` here. A range spans repeated runs of `e6a0ecc`, whose steps depend on timing. The sales and the handbook are tuning tables.

| Table | Second half: `e6a0ecc` | `6d2ff957` | All rows: `e6a0ecc` | `6d2ff957` |
|---|---|---|---|---|
| generated 3 | 0.1922 | 0.1921 | 0.1984 | 0.1984 |
| generated 400 | 0.2331 | 0.2332 | 0.2370 | 0.2370 |
| generated 100 | 0.1245 | 0.1245 | 0.1194 | 0.1194 |
| generated 20 | 0.2389 | 0.2393 | 0.2455 | 0.2460 |
| generated 20, steps of 4,000 rows | 0.2406 to 0.2430 | 0.2418 | 0.2494 to 0.2532 | 0.2566 |
| generated 20, steps of 40,000 rows | 0.2501 | 0.2515 | 0.2642 | 0.2658 |
| generated 6 | 0.2178 | 0.2189 | 0.1733 | 0.1739 |
| The audited sales, shuffled | 0.0962 | 0.0891 | 0.1244 | 0.1197 |
| The handbook's 1,754,155 payments: customer, terminal and amount, by time | 0.0130 to 0.0132 | 0.0137 | 0.0120 | 0.0122 |

We first blamed the feed limit for the handbook's rise, but it is [within the variation between seeds](guards.md#the-handbooks-loss).
The limit does not cause the rise with steps of 4,000 rows, where the loss of all rows is 0.2595 without it.

The 12 public tables have not been run with the feed limit. Before it, [on another shuffle](model-draft.md#accuracy-after-these-changes), today's `draft` lowered churn's loss by 7% and raised no other by over 1%.

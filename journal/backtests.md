# Backtests with a label delay

## Problem

The only measure of quality was score-before-learn, which assumes that a label arrives within a step. On the Fraud Detection Handbook, `train` prints an AUC of 0.981
and a log loss of 0.0126 for the second half. With labels 7 days late, the same model serves 0.889 and 0.0297. `ingest --score-field` exported eleven buckets, too few for an AUC.

## When a row is learned

| Option | Handbook, second half | Result |
|---|---|---|
| The steps of `train`; a step is learned once its last label is due | Log loss 0.0297, AUC 0.889, average precision 0.533. Steps of 600 rows add 45 minutes. | Chosen. A cluster can replay it exactly, and ends with the digest of `train`. With a delay of 0 it gives `train`'s own 0.0126 and 0.981. |
| The same with `--step-rows 100` | 0.0302, 0.881 and 0.543; 7 minutes | An option. The step size moves the measures by more than its delay explains, so the default must be that of `train`. |
| A step whenever a label is due, like an idle `ingest` | Not built. `--step-rows 1` comes closest, and took 2.7 times as long on 200,000 rows. | A live stream's steps depend on timing, so no backtest can equal it. |

The rule is that of the label join: a row's latest possible time plus the delay must be before the scored row's earliest. A date or a rounded time thus never leaks a label.

The first week's scores come from an untrained model, and are near 0.5. They raise the log loss of all rows to 0.0547, and lower the recall at 1% from 0.70 to 0.56.
So the main figures leave out a warm-up, by default the first half as in `train`. Both are reported.

A cluster refuses to score a row without a required field, but learns it. Leaving such rows out of only that model's measures would compare models on different rows.

Row weights count in the measures too. With a tenth of the handbook's negatives at weight 10, the mean score is 0.0089 against 0.0087 with all rows; without the weights it is 0.069.
The sample learns less: log loss 0.0348, AUC 0.863.

## One implementation of the measures

`Ranking` takes groups of rows in descending order of score. `evaluate`, `train` and `draft` give it each distinct score. `ingest` has no end, so it gives it 4,001 bins of 0.01 in the logit.
On three samples of 50,000 rows, the binned AUC is within 2e-5 of the exact one, and the other measures within 0.003. Measures since the start of a process would hide a recent fall,
and Prometheus cannot derive an AUC from counters, so there is also a window of 24 hourly histograms.

## Agreement

`bench/accuracy/check_backtest.py` on the handbook, with a model drafted from its first tenth and three servers: all 1,754,155 served scores are equal, and scikit-learn's measures
differ by at most 7e-13, in the totals and in 27 weeks. Debian's `python3-sklearn` conflicts with `libboost1.81-dev`, so the system test computes the measures from their definitions.

## Time

Four cores of a machine with a load average of 30 to 60, so wall times are noisy. Single runs unless three are given.

| Input | Wall time | CPU time | Memory |
|---|---|---|---|
| 1,000 rows, drafted model | 0.02 s | 0.01 s | 29 MB |
| 200,000 rows | 1.2 s | 2.5 s | 204 MB |
| 1,754,155 rows | 10.6 s | 22.6 s | 334 MB |
| The same on one core | 14.8 s | 14.8 s | 326 MB |
| The same rows with `train` and then `score`, on a cluster of three servers on those cores | 59 s | | |
| 200,000 rows, 5,000 neurons in sparse layers | 7.1 s | 25 s | 75 MB |
| Three drafted models on 600,000 rows, in turn | 13.7, 17.4, 18.9 s | 27 s | 313 MB |
| The same, concurrently (chosen) | 10.9, 11.3, 14.1 s | 25 s | 654 MB |

The worst gap was that four cores made a drafted model only 1.4 times faster: reading is serial (3.8 s of the 10.6), and steps are small. Running the models concurrently fills the
idle cores. With sparse layers, over 80% of the time is in the reference's forward and backward pass, which already uses all cores. The engine was not tried.

Rows wait for their labels in their wire encoding, so each is parsed once, and memory follows the delay.

Of 80 irregular forms of a CSV and a JSON Lines sample, 42 gave the same report, 32 an error with the cause, and 6 had a value removed on purpose. None was misread.

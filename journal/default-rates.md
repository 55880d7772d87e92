# Default learning rates

**Problem.** A prototype's rates were tuned on 48 synthetic fields. On real data with 3 to 6 fields they lost to
Vowpal Wabbit 9.10, which reached an AUC of 0.944 on the sales data and 0.797 on the handbook's with the same buckets
and label delay. `docs/model.md` describes the data. All figures are single runs of the reference.

## The inputs' output rate

Logistic regression alone. The generated traffic has 48 fields and steps of 20,000 rows, and its loss is that of the
fourth million rows.

| Rate | Sales AUC | Handbook AUC | Generated traffic, log loss |
|---|---|---|---|
| 0.02 | | | 0.0899 |
| 0.05 (the prototype's) | 0.906 | 0.793 | 0.0872 |
| 0.1 | | | 0.0857 |
| 0.15 | 0.927 | 0.895 | |
| 0.2 | | | 0.0861 |
| 0.3 | 0.935 | 0.926 | |
| 0.6 | 0.940 | 0.944 | |
| 1 | 0.941 | 0.956 | |

No single rate suits both. A row's logit moves by the rate times the number of fields, so the default is
`2.4 / max(fields, 6)`: 0.4 for few fields and 0.05 for 48.

- The handbook rewards ever higher rates, probably because its fraud comes in runs on one terminal or customer and
  labels arrive after at most 1,000 rows. Real labels arrive later, so the default stops at 0.4.
- 0.1 is better than 0.05 for logistic regression on the generated traffic, by 0.0015. That is most of the stand-in's
  lead over its baseline (0.0019 at the same point), so the sparse layers may act largely as a higher rate. The stand-in has
  not been run at 0.1.

## Hidden layers

Sales AUC with an input rate of 0.4. Each line changes the prototype's hidden-layer settings in one way.

| Change | AUC |
|---|---|
| None (dense connection rate 0.01, clip 0.02) | 0.9394 |
| No dense layer | 0.9389 |
| No sparse layers | 0.9391 |
| Sparse output rate 0.002; 0.05 | 0.9386; 0.9350 |
| `output_bias_rate` 0.5 | 0.9389 |
| Dense clip 0.02 with connection rate 0.1; 0.2; 0.3; 0.6 | 0.9444; 0.9442; 0.9424; 0.9398 |
| Dense clip 0.05 with connection rate 0.2; 0.3; 0.6 | **0.9472**; 0.9466; 0.9441 |
| Dense clip 0.1 with connection rate 0.1; 0.3 | 0.9440; 0.9466 |

Only the dense connection rate and clip helped. The defaults are `1.2 / n` and `0.125 / sqrt(n)` for
`n = max(fields, 6)`, which give the best line at 6 fields and about the prototype's values at 48. At 48 fields and
steps of 1,000 rows, rates of 0.01 and 0.04 gave the same loss (0.1003 and 0.1002; logistic regression 0.1006). With network seeds 1 to 3
the defaults gave 0.9472, 0.9468 and 0.9472.

## Numeric buckets

Three mantissa bits instead of two lowered the handbook's AUC by 0.001 to 0.004 at every rate, so two stay.

## The stand-in

These runs used the default rates, which the stand-in no longer does (`stand-in-learning.md`). With steps of
20,000 rows the lead over the baseline narrowed steadily, and so did the connections that carry a gradient:

| Rows, in millions | Lead in log loss | Connections with a gradient | Visits |
|---|---|---|---|
| 2 | 0.0027 | 183 | 13236 |
| 4 | 0.0019 | 169 | 13015 |
| 6 | 0.0016 | 158 | 13170 |
| 8 | 0.0012 | 156 | 13475 |
| 10 | 0.0010 | 147 | 13117 |
| 12 | 0.0008 | 144 | 13269 |

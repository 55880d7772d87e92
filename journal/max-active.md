# The limit on active neurons

Regulation holds only the mean activity. With collapsed thresholds, a complete row visited 30 times the usual number of
connections ([regulation.md](regulation.md)). `max_active` bounds each row, so the question was a default that does not
change what a healthy model learns.

Rows in which the last sparse layer, which varies most, exceeds a multiple of `target_active` during training with
`model_learning`:

| Model | Rows | 2 times | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|---|
| `examples/stand-in.toml` | 2,400,000 | 5.5% | 0.49% | 0.064% | 0.0012% | None |
| `examples/small.toml` | 200,000 | 11% | 3.2% | 0.86% | 0.032% | 0.0025% |
| Three fields, 200,000 neurons | 200,000 | 12% | 3.9% | 1.2% | 0.18% | 0.037% |

The first guess was 4, but that changes one score in a hundred under default settings, so the multiple is 8. A stand-in row
then has at most 48 + 2 * 512 sources, about 86,000 visits at the mean fan-out. The limit never bound in the stand-in's run
(`--step-rows 6000 --seed 3`), whose last 600,000 rows had a loss of 0.0870 against logistic regression's 0.0881, 13,392 visits,
277 connections with a gradient, and 64 active neurons in each layer.

The router selects, so replies carry each candidate's logit term, and the last layer returns candidates in place of one sum.
That costs 500 bytes and 0.7 us of the router for each stand-in score ([pass-payloads.md](pass-payloads.md)). Returning
only sums and counts, and repeating the stage when a count exceeds the limit, would save both. It was not built, because one
wide row would then add a round trip to every stage of all rows in its pass.
Scoring passes [now do so](small-passes.md#changes), while the limit has not bound for a long time.

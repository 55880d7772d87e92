# Update rules of version 3

**Problem.** With version 2, one absent field raised a model's mean score ninefold, Adagrad's sums never decayed, and the dense
layer added little to logistic regression.

**Method.** A float prototype of the inputs and the dense layer, without sparse layers, took about 2 seconds for the 13 tuning tables of
`field-encoding.md`. Each line changes the final design in one way. Figures are the change in the second half's log loss, from single runs;
an alternative got at most a few tries at its own rates.

| Change | Geometric mean | Median | Worst table |
|---|---|---|---|
| No dense layer | +9.8% | +0.7% | +66% (handbook) |
| Clipped SGD for dense connections | +6.0% | +1.4% | +56% (handbook) |
| Adagrad for `output_bias` from 0, and no warm-up | +1.3% | +0.1% | +9% (sales) |
| The first step sets `output_bias`, and Adagrad continues | -0.1% | -0.1% | +2% (sales) |
| No decay | +0.2% | 0 | +2% (handbook) |
| 64 dense neurons | +0.1% | -0.2% | +4% (sales) |
| 32 pair-product neurons instead of the 32 rectifiers | +2.8% | +0.1% | +22% (handbook) |
| 16 of each | +0.6% | 0 | +7% (handbook) |
| 32 of each | -0.2% | -0.1% | +3% (sales) |

Percentages here and in `field-encoding.md` are 100 times the natural logarithm of the ratio.

## Pair products were not built

An earlier prototype had them far ahead of rectifiers. But it gave only the pair products Adagrad for each connection. With the same optimizer, and
with crosses, they gain 0.2% for twice the dense work, and need a second kind of neuron in every kernel and payload.

## Adagrad without storage

A second float for each connection would change cells, deltas, checkpoints, exports and the digest. The source's square sum would be free, but another
partition may own it. Adagrad needs the sum only roughly, so it takes the weight's lowest 8 bits, with dithered rounding, and the whole change is one
pure function. After 5,000 random gradients the step size is within 6% of the exact one on average, and within 50% for each of 50 seeds. A weight keeps 16 significant bits.

## The base rate

A bias that follows the gradient is as accurate as one that counts labels, but drifts wherever the fields leave it. Counting makes an empty row score the base rate
by construction. The count needs no new message: the row's bias gradient becomes that of an empty row. The dense biases stay at 0 for the same reason, which cost nothing.

The warm-up nearly discards the first step for the fields. That is the price on small balanced tables: on spam, 4,601 rows with 39% positive, the loss of all rows rose from 0.174 to 0.189.

## Decay

Second-half loss on a generated table of 4 million rows and 12 fields with two change points, without `encodings`:

| Rows in a step | No decay | 0.0005 | 0.002 | Version 2 |
|---|---|---|---|---|
| 100 | 0.2199 | 0.2216 | 0.2264 | 0.2296 |
| 1,500 | 0.2214 | 0.2197 | 0.2204 | 0.2285 |
| 40,000 | 0.2310 | 0.2309 | 0.2310 | 0.2343 |

Decay counts updates, so with tiny steps it keeps more noise. 0.001 is a compromise that a file hardly notices, and that bounds how slow a long-running model gets.

## What failed

- **Damping by each input's curvature in the step,** meant to allow higher rates: no gain at equal rates, and worse at higher ones.
- **Summing each row's squared gradient** instead of squaring the step's: worse on all rows (spam 0.252 to 0.284). Squaring the sum brakes when a step overshoots.
- **A step that falls faster than `1 / sqrt(s)`, and weight decay:** at most small gains, and not worth a setting.

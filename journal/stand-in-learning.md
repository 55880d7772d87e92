# The stand-in's initial weights and rates

**Problem.** The benchmark requires a lower log loss than logistic regression with the same input rate. With the default
settings the stand-in led by only 0.0003 after 12 million rows, and the lead shrank with training. The aim was 0.003. It was
missed: the chosen settings lead by about 0.001.

Leads below are the baseline's loss minus the model's, in units of 0.001. The input rate is 0.05 throughout. With steps of
6,000 rows, over rows 6 to 8 million, logistic regression was no better at 0.07 (by 0.03) and worse at 0.035 (by 0.54), at
0.1 (0.3) and at 0.2 (2.7). With larger steps a higher rate suits it better early in a run (`default-rates.md`).

## Method

The reference was too slow for a search, so a throwaway simulator screened about 60 settings. It used the same generator,
traffic and update rules with float sums. It kept every positive row and an importance-weighted sample of the negative ones,
an eighth of all rows, which adds gradient noise. Every figure is one run, and differences below about 0.15 mean little.

Small networks predicted poorly. One setting led by 0.56 with 2 million neurons and by 0.18 with 500,000, probably
because it is chance which frequent inputs share a hub. The final rounds used the stand-in's own connections.

## The limit

| Logistic regression with extra inputs, after 8 to 9 million rows | Lead |
|---|---|
| Every value pair of the hidden rule | 7.4 |
| Only the value pairs whose two inputs share a target | 1.1 to 1.2 |

An input has about 11 connections to hubs, so two inputs share 0.2 hubs on average. The first hidden layer can therefore
represent only about a sixth of the pairs' effect, whatever its rates; it reached 0.3 to 0.55 alone. Other pairs must meet in
deeper layers, through neurons that happen to be active. Picking a network seed that suits the hidden rule would raise the
lead and prove nothing, so the seed stays 1.

## Screening

The stand-in's connections, steps of 6,000 rows, rows 6 to 9 million. Lists have one value for each hidden layer.

| Weight deviations | Cap | Initial output weights | Connection rate | Bias rate | Clip | Output rate | Lead | Gradients for each row |
|---|---|---|---|---|---|---|---|---|
| 1, 1.5 (defaults) | 1 | 0 | 0.3 | 0.1 | 0.1 | 0.01 | 0.19 | 169 |
| 0.3 | 16 | 0 | 0.3 | 0 | 0.1 | 0.005 | 0.59 | 268 |
| 0.3 | 16 | 0 | 0.7 | 0 | 0.05 | 0.004 | 0.75 | 291 |
| 0.3 | 16 | 0.03, 0, 0 | 0.3 | 0 | 0.1 | 0.003 | 0.85 | 285 |
| 0.3 | 16 | 0.03, 0.02, 0.02 | 0.2, 0.4, 0.4 | 0 | 0.03 | 0.004 | 0.91 | 298 |
| 0.3 | 16 | 0.03, 0.02, 0.02 | 0.2, 0.4, 0.4 | 0 | 0.015 | 0.005 | 0.53 | 316 |
| 0.3 | 1 | 0.04, 0.03, 0.03 | 0.2, 0.4, 0.4 | 0 | 0.03 | 0.007 | 0.64 | 244 |
| 0.3 | 0.5 | 0.05, 0.04, 0.04 | 0.1, 0.2, 0.2 | 0 | 0.02 | 0.01 | 0.32 | 227 |
| **0.3** | **2** | **0.04, 0.02, 0.02** | **0.2, 0.4, 0.4** | **0.2** | **0.03** | **0.005** | **0.91** | **239** |

With the defaults, 30% to 40% of the active neurons sit at the cap, where no gradient reaches their weights. Smaller weights
and a higher cap undo that. This is also the cost: every good setting had more gradients for each row. The last line had the
fewest among the best.

These failed on smaller networks:

| Try | Lead |
|---|---|
| Frozen connections | -0.06 |
| Output weights of 0.1; 0.3, with the default deviations. They add noise to the logit | -0.7; -15 |
| Output rate 0.05 | -0.5 |
| Input weights with a positive mean, so that only hubs with several active inputs fire (one hidden layer) | 0.1 to 0.2, no better than mean 0 |
| Connection rate 30 with clip 0.02, which is sign descent (one hidden layer) | 0.0 |

## Confirmation

| Tool | Settings | Rows in a step | Rows, in millions | Lead in each quarter | Gradients, last quarter |
|---|---|---|---|---|---|
| Reference | Defaults | 6,000 | 12 | 1.76, 0.50, 0.26, 0.29 | 157 |
| Reference | Chosen | 6,000 | 12 | 1.74, 1.05, 0.79, 0.94 | 237 |
| Simulator | Chosen | 13,000 | 24 | 2.23, 1.06, 0.99, 1.13 | 236 |
| Simulator | Chosen | 40,000 | 48 | 2.44, 1.12, 1.11, 1.30 | 241 |
| Reference | Chosen | 40,000 | 36 | 2.32, 1.36, 1.00, 0.98 | 264 |

The first quarter's lead is probably just faster learning of single fields. After that the lead stays near 1, and
the runs are too short to show that it grows. In the reference's run of 12 million rows no step had over 8% more visits than its interval's mean.

The settings stay in `examples/stand-in.toml` and are not defaults. They were not tried on real data, and on 500,000 neurons
with steps of 2,000 rows they led by only 0.02 after 4 million rows and by 0.3 after 16 million. Over those 8,000 steps activity
stayed at 64, while the gradients fell from 340 to 201 and the first layer's threshold from 0.54 to 0.45.

## Learning on generated traffic

`build/bin/model_learning examples/stand-in.toml --rows ROWS --step-rows STEP` trains the reference. Losses are
score-before-learn log losses, and all figures are means for each row, up to the end of the run. The baseline is
logistic regression: the same inputs and rates with no hidden layers.

| Rows in a step | Traffic `--seed` | Rows measured | Loss | Baseline | Visits | Connections with a gradient | Active in each layer |
|---|---|---|---|---|---|---|---|
| 6,000 | 3 | 9 to 12 million | 0.0986 | 0.0995 | 12,905 | 237 | 64, 64, 64 |
| 40,000 | 5 | 27 to 36 million | 0.0906 | 0.0916 | 13,043 | 264 | 64, 64, 64 |

Each line is one run. The lead is small, because few pairs of inputs share a target in the sparse layers.
`examples/stand-in.toml` sets its own initial weights and hidden-layer rates: with the defaults, the first line's lead
is 0.0003 and 157 connections carry a gradient. Thresholds and the number of gradients fall slowly as training goes
on, and runs of hours have not been measured.

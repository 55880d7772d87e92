# Regulation under rows with few inputs

Thresholds followed the mean activity of the training rows. Rows with 1 of 48 fields cannot reach `target_active` at any
threshold, so they drove the first one to 0. Complete rows then cost 30 times as much, or were rejected for ever.

## Rules tried

`model_regulation MODEL --fields F --rows 100000`, with 200,000 neurons and default settings. The figures are a complete
row's visits after training on rows with F of 48 inputs; before it they are 15,198. `s` is F / 48, and the weights are
multiples of `target_active`. Each is one deterministic run.

| Falls below | Rises above | F = 1 | 12 | 24 | 36 |
|---|---|---|---|---|---|
| 1 (the old rule) | 1 | 461,590 | 60,400 | 28,022 | 19,528 |
| `s` | `s` | 12,741 | 20,748 | 17,441 | |
| `s^2` | `s` | 11,589 | 15,185 | 14,978 | 14,555 |
| `s`, and 0 under 1/2 | `s` | 11,589 | 15,185 | | 15,780 |
| `s`, and 0 under 1/2 | 1 | 15,355 | | | |
| **`s`, and 0 under 1/2** | **`min(2s, 1)`** | 13,753 | 15,185 | 17,933 | 16,521 |

Activity grows faster than the number of inputs, because inputs add up in shared targets. So a proportional target still
lowers thresholds, by an amount that depends on the network. The square does better here, but only the cutoff
guarantees that a row with few inputs never lowers one. The same at F = 1 after 2 million rows: 13,707.

The proportional rule was expected to fail downward at F = 1, and failed upward: a field with four values is no average
sample of the inputs, and raised the second threshold from 2.00 to 2.80. Rising only above the full target avoids that,
but then small rows dilute the excess of complete ones, and cannot repair a collapsed model. Twice the share is between
them. The effect remains: on the stand-in, 150,000 such rows raise the last threshold from 0.17 to 0.59, so that layer is
too quiet until complete rows lower it. Its visits go from 13,951 to 13,924, against 202,618 under the old rule.

The share counts input magnitudes, not inputs. Two fields that hash to one neuron then still make a complete row, whose
arithmetic is unchanged. `model_learning examples/stand-in.toml --rows 600000 --step-rows 6000` prints the same losses,
visits, gradients and thresholds before and after.

## Recovery when rows are rejected

Letting rejected rows raise thresholds was considered and not built. `limit_exceeded` promises that nothing was applied.
A rejection has no receipt, so a resent batch would count twice, and one whose response was lost would change a version
in a way that no client's record shows: `verify` could not replay it. Any producer could also silence a layer with
oversized rows.

Instead, accepted small rows raise a collapsed threshold, at the full gain for their number. That is not always enough.
In the system test the collapse went on until one-field rows exceeded the limit too, and one such row rejects its batch.
`neurocut calibrate` needs no rows: it applies the generator's calibration to an export. A stored model passes through an
export anyway to adopt the rule, since its log must replay under the old one.

# `--assume corrected` dropped late chargebacks

**Found by** a model doing a fraud team's daily work. Each file repeated the previous day's payments that had since been charged back. `train` refused it and advised `--assume corrected`, and that run
called them "already applied". The model then flagged no fraud.

**Cause.** One hash covers the label and the fields, so a changed label looked like any correction.

**Fix.** For a changed row, `train` also queries its key with the opposite label. A chargeback may differ in its time or weight too, so the positive ones among the other changed rows also count if they are the majority.
`corrected` does not cover such rows. The refusal counts the lost labels, and says how to get them learned: train rows once their labels are final, or roll back. `--assume stale-labels` skips them knowingly.
The summary lists changed rows apart from applied ones.

| Option | Result |
|---|---|
| Learn the chargeback as another row | The event is then in the model twice, with both labels, so its score tends to 0.5 at most. |
| Store each label in a key of its own | Exact, but fewer ids are remembered, and released clusters lack the keys. |

**Cost.** One more hash for each row. A job that passes `corrected` for changed labels now fails. A minority of chargebacks with other changes, among mostly negative corrections, still passes as corrections.

**Test.** `LateChargebacksAreNoCorrections`.

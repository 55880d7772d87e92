# Noticing bad training

**Problem.** A feed of all-zero labels cut the frauds caught from 41 of 64 to 1 while the reported loss improved. Inverted labels
flagged every customer under a green status page. The only figure about the data was a loss gauge over 3 seconds, which a scrape
every 10 seconds mostly missed.

## Where to count

| Option | Result |
|---|---|
| Producers at the gateways | Rejected unbuilt: every outcome would have to carry logits, and a batch whose acknowledgement is lost would not count |
| Producers at the coordinator | Chosen. Routers have the labels, so two numbers for each batch ride in the pass report |
| The counts in the log, so that they survive an election | Rejected unbuilt: larger records, and Prometheus handles resets |
| Scores on the gateway's event loop | Rejected: all activations pass through that thread. The HTTP threads add to atomics instead |
| Absent values, by a loop over the fields for each row | Rejected: 10,000 empty rows of 4,096 fields would take 40 million steps. Present values are counted, and subtracted once for a request |
| One cluster-wide score histogram in the metrics | Rejected: a sum over gateways falls when one restarts, which `rate()` takes for a reset. Only the status has the sum |

The sum needs each gateway's counts at the coordinator. One version read a second carries them, so no message is added.

## The rules

- **Loss is no signal.** Zeros lower it, and the model learns inverted labels quickly. The share of positives is.
- **Odds, not a ratio of shares.** A fourfold share cannot happen above 25% positives; inverting raises the odds fourfold up to 33%.
- **The mean score, not a distance between histograms.** Scores bunch, so a small drift across one bucket bound would look large.
- **`increase()` misses a new series' first sample,** and so a whole poisoned file that ends before its first scrape. The recording rules count it.
- **A producer's own history comes first,** since feeds of only chargebacks or only settled payments are normal. A new one has only the
  cluster's, so such a feed fires for its first 30 minutes. With 3 minutes, the alert for a new poisoned feed would have ended after 3.
- **A finished file is no stopped feed.** Duration cannot tell them apart, and the `file-` prefix misses `--producer-id`. Producer metadata does, and
  survives an election.

The factors 10, 4 and 3 are judgements: they leave room for fraud rates that differ between day and night, and have not been tuned on a production feed.

`test_training_alerts.py` scrapes a real cluster after each round of requests, dates the scrapes 30 s apart, and gives them to promtool.

## Measurements

Four clusters learned 400,000 rows of the Fraud Detection Handbook's data, with 0.7% frauds. Each then scored and trained on 200 rows a second,
under a real Prometheus with the shipped rules. After 12 minutes three got a fault; the fourth ran a second `train` midway. One run:

| Fault | Warning in the status | Alerts |
|---|---|---|
| All-zero labels | 30 s | `LabelsAllZero` after 222 s, `ScoresShifted` after 242 s |
| Inverted labels | Under 1 s | `LabelsInverted` and `ScoresShifted` after 82 s |
| A field is absent from score requests | 12 s | `FieldMissing` after 122 s |
| The feed stops, on that same cluster | None; it shows the idle time | `FeedStopped` after 242 s |

No other alert fired. The status did warn falsely at the start: its whole baseline was the one score with which `up` checks readiness. A
baseline now needs 1,000 rows. That rule at first compared a light feed of only positives with the cluster, so 20 positives suffice too.

In 30 alternating runs of `http_benchmark`, a score of 48 fields took a median of 6.06 us of the HTTP thread before the counters and 6.04 us with them;
single runs ranged from 3.4 to 7.4 us. The counting functions have 1.2% of that benchmark's profile.

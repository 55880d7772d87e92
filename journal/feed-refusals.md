# Refusals instead of lower weights

## The problem

[The feed limit](guards.md#weights-instead-of-exemptions) lowered the weight of rows that the scores had not predicted. That is also what a real change looks like,
so [it gave wrong scores for correct data](bug-feed-limit-discounts-correct-rows.md). No refill rule can fix that: a diluted backlog has the labels of a wave.
The weights had to go, and the same change had to keep gross backlogs out.

A refusal can be wrong too, but it is loud, it loses no row, and the sender can override it. A wrong weight is silent and cannot be undone.

## How much may pass before a refusal

Release 622ba7d2 without guards, one run each. "Test" is the drafted model of `test_feed_limit.py`, with 2.6% fraud.

| Chargebacks, each 5 followed by 2 good rows | 5 | 10 | 20 | 25 | 30 | 50 | 100 |
|---|---|---|---|---|---|---|---|
| Test: false declines of about 1,950 | 1 | 7 | 7 | 12 | 46 | 53 | 126 |

| Good rows without a chargeback, as the frauds that usually come with them | 0 | 16 | 24 | 40 | 80 | 150 |
|---|---|---|---|---|---|---|
| 10 compromised terminals, 1.3% fraud: frauds over 0.3 | 221 | 207 | 187 | 155 | 50 | 2 |
| Test: the frauds' scores, as a factor | 1 | 0.69 | 0.55 | 0.40 | 0.22 | 0.08 |

My first plan was only to apply the existing limits on runs to ranges too. The last column refutes it: at that limit the model already catches nothing.

## A surplus of the rarer label

Each candidate ran on label sequences alone, after a history with 1% fraud (2.6% for the backlogs). A wave has 3,000 rows, and each figure is the share of 200 waves that met a refusal,
in batches of 1, 10 and 100 rows. No candidate refused a wave of 30%. Each backlog offers 900 chargebacks, and continues after refusals; its figure is how many were learned.

| Rule | Wave of 40% | Wave of 50% | 90 + 10 | 5 + 2 in one batch | 5, and 2 from another producer |
|---|---|---|---|---|---|
| Running sum of frauds less good rows, up to 20 | 3.5%, 1.5%, 0 | 100%, 100%, 98% | 0 | 30 | 390 |
| Frauds less 1.5 times the good rows | 0 | 18%, 7%, 0.5% | 0 | 50 | 565 |
| The same, and the sum may fall below 0 by a quarter of the recent frauds | 0 | 0 | 0 | 50 | 570 |
| The same, and over half of the limit is repaid only at the usual odds | 0 | 4.5%, 1%, 0 | 0 | 50 | 45 |
| With three quarters of the limit | 0 | 1%, 0, 0 | 0 | 50 | 55 |
| With half, and twice the good rows | 0 | 1.5%, 0, 0 | 0 | 110 | 60 |

The fourth rule was chosen. Without its repayment, a few good rows from live traffic let a refused backlog continue at a share of 60%.
Two later changes brought 5 + 2 to about 30 chargebacks: only a batch with up to 2 frauds passes during the repayment, and the first 10 rows of credit do not count.
The credit is for frauds that come after their good rows, as from two feeds.

Rejected without a measurement:

- The errors of the rows. A wave on new terminals starts with the same errors as a backlog, and they are known only after the passes.
- What the frauds have in common. The coordinator sees no rows.
- Event times in the cluster. A batch need not have any. `train` uses their presence: without them, a file with over a third frauds is still refused as a sample.

## A run of the common label

Each figure is the share of 4,000 simulated falls of the fraud rate that met a refusal within 100 frauds. The fall is sudden, to a rate that the history never had.
K is the limit, as the frauds that usually come with that many good rows.

| Fall by a factor of | 3 | 5 | 10 | 20 | 30 | Frauds over 0.3 at the refusal of a stream without any, of 221 |
|---|---|---|---|---|---|---|
| K = 150, the limit on runs alone | 0 | 0 | 0 | 5% | 50% | 2 |
| K = 37.5 | 0 | 6% | 91% | 100% | 100% | About 160 |
| K = 37.5, or 4 times the longest run that has ended (chosen) | 0 | 0.4% | 9% | 37% | 74% | About 160 |
| K = 16, or 4 times that run | 0.1% | 2% | 16% | 49% | 82% | At most 207 |

The figures overstate the refusals, because a batch that has a fraud is never refused by this rule. `train` sees the whole file, so it applies the rule only to the last run.

This is the real cost of the change. K = 150 would refuse almost no quiet period, but a dead chargeback feed would then stop the stream only after the scores are ruined.
A wrong refusal leaves the scores as they are, and its message names the declaration.

## What no rule can stop

Until the first missing chargeback, a stream without chargebacks and a real fall of the rate have the same rows, labels and times. After K frauds' worth of good rows, a fall by a factor F still
has that same prefix with the probability e^(-K/F). The frauds' scores in `test_feed_limit.py` halve at K = 28, so a limit that prevents it refuses a fall to a tenth at its first gap in 6% of the cases,
and later gaps add to that. `test_good_rows_whose_chargebacks_are_late_do_not_halve_the_scores_of_frauds` is therefore an expected failure. The alerts `LabelRunNearLimit` and `LabelsAllZero` report that case.

The figure of about 160 frauds varies. With two other seeds, the refusal came after 2,600 good rows, and left 116 of 209 and 142 of 185 caught frauds. A resize before the stream changed neither.

Likewise, chargebacks that are shuffled among 80% or 90% good rows are a sample of exactly the distribution that a rise of the rate by the same factor has. Any rule treats both alike,
so it either learns both or refuses complete traffic. `test_backlog_among_mostly_good_rows_does_not_multiply_false_declines` shows it, and the alerts `LabelsInverted` and `ScoresShifted` report it.

## Versions

The refusals are decisions of the coordinator, and `Record.feed_balance` is a field that an older release may drop. So they apply as soon as the coordinator is upgraded.

The weights end with cluster version 5. Ending them with the coordinator's release was the alternative, and would have deleted the old rule. But a history has no weights, so `verify` computes them,
and it could not know which release coordinated each step of a mixed cluster. The old rule is now `model/feed_discount.h`, and can go once cluster version 4 does. The status warns until the upgrade is finalized.

A mixed cluster refuses by the rules of its coordinator's release. An older gateway answers `complete` with 400, an older coordinator ignores it, and an older `ingest` retries a refused batch and prints the cause.

## What a first test found

A model that had not written the change tested it, and found these faults. Each has a test.

| Fault | Fix |
|---|---|
| A wave of 20% on one terminal was 76% of its partition's rows, and stopped that partition. | `ingest` declares such a batch complete if the concurrent batches of all its partitions have the share of a wave. Letting good rows raise the cluster's limit instead would admit 150 plain chargebacks. A process that reads only the attacked partition still stops. |
| With a twentieth of the good rows at the weight 20, a dead feed was refused 20 times too late: 169 caught frauds became 3. | The record has the frauds' mean weight, and the limit is divided by the ratio of the batch's mean weight to it. Four times the longest run stays allowed. The batch's weight alone had refused traffic whose weights are amounts after 65 rows. |
| With amounts as weights, one large fraud was refused as a backlog. | A batch's share is by weight, but its surplus is in rows. |
| `train` learned a backlog in 50 small files, or behind 5,000 ordinary rows. | The batches of files add to the surplus, and a file without event times may have no stretch with a surplus of over 150. |
| An upgraded cluster refused a run like those of its history. | Without a balance, the longest run counts as a quarter of the limit on runs. Until that has decayed, over some thousand frauds, a dead feed is stopped only by that limit. |
| A refused outage became the longest run, so the next one could be three times as long. | A run is no evidence if one more batch would have exceeded the limit. Sudden falls are therefore refused somewhat more often than in the table above. |
| After `guards set` of a limit on runs, a resize dropped a derived feed limit. | The export states it. |
| `evaluate` refused a file that ends without frauds, and named an option of `train`. | It no longer applies that rule. |

## On the handbook

`bench/accuracy/measure_feed_limit.py` after 200,000 rows, one run each. Each figure is the worst state during the feed, on 10,000 later rows that had 0 false declines and 54 caught frauds.

| Feed | Refused | False declines | Caught |
|---|---|---|---|
| 90 chargebacks + 10 good rows | At once | 0 | 54 |
| 5 + 2 | After 30 chargebacks | 456 | 65 |
| 50 + 50 | No | 1,631 | 60 |
| 30 + 70 | No | 252 | 59 |
| 40 + 360 | No | 212 | 58 |
| No chargebacks | After 8,800 rows | 0 | 53 |
| A tenth of them | No | 1 | 54 |
| A third | No | 133 | 54 |
| All of them, which is the ordinary stream | No | 7 | 54 |

The lower weights had kept 5 + 2 and 40 + 360 at 10 and 41 false declines, in an earlier run. That protection is lost.
No ordinary stream was refused: the whole handbook had a second-half log loss of 0.0122, and four generated tables were within 0.4% of their published losses.

# Refusing long runs of one label, and scores without required fields

## The problems

A drafted model that learned a period's good rows and then its frauds had a mean score of 0.60 where the fraud rate was 0.009. `train` refused one file
that was grouped by label, but two files, or two producers, passed every check. Separately, [an absent field](bug-absent-field-shifts-scores.md) multiplied the mean score.

## How much a run costs

The release e6a0ecc learned a history, and then a run in batches of 100 rows. K is the number of positive rows, or for negative rows the number of positives
that normally come with them. Each figure is one run, scored on later rows.

| Table | Generated, 1.4% fraud | Fraud Detection Handbook, 0.7% | Audited sales of Luis Torgo's DMwR, 8%, shuffled |
|---|---|---|---|
| History and scored rows | 100,000 and 20,000 | 400,000 and 30,000 | 7,000 and 2,000 |
| Mean score before the run | 0.0133 | 0.0084 | 0.075 |
| Positive, K = 32 | 0.034 | 0.011 | 0.098 |
| 64 | 0.100 | 0.020 | 0.138 |
| 128 | 0.292 | 0.072 | 0.177 |
| 256 | 0.609 | 0.170 | 0.309 |
| 512 | 0.828 | 0.416 | 0.522 |
| Negative, K = 32 | 0.0068 | 0.0067 | 0.054 |
| 64 | 0.0042 | 0.0051 | 0.048 |
| 128 | 0.0020 | 0.0038 | 0.037 |
| 256 | 0.0007 | 0.0020 | 0.026 |
| 512 | 0.0002 | 0.0006 | 0.017 |
| Negative and then positive, K = 100 | 0.0128 | 0.0257 | 0.104 |
| The same, and 3,000 mixed rows | 0.0126 | 0.0091 | 0.080 |

There is no harmless length. My first guess was K = 256, so that two batches of 100 could arrive in a row; by then the scores are off by a factor of 3 to 46.
The limit should be as low as ordinary feeds allow. The documented batch has 100 rows, so a feed of chargebacks needs K of at least 100. The negatives between two such batches
vary by 10%, and so K is 150. Mixed traffic reaches that limit only if the rarer label becomes over ten times rarer than in the drafted file.

Files in their own order have longer runs than chance gives: the handbook's longest is 3,527 negatives (K = 30), and that of the unshuffled sales 425 (K = 37).
A limit is therefore at least four times the file's longest run. That must not apply to a grouped file, or its limits would admit its own order. Testing only the longest
run misses a file of ten grouped weeks, so the test is the share of a label's rows in runs beyond the limit.
One attack wave can exceed that share in a small file, so the longest run is left out if [mixed rows follow it](input-files.md#rows-that-are-grouped-by-label). Leaving out every such run would admit weeks with appended chargebacks.

With these limits, each accuracy table except the largest generated one passes in its own order, also when it is drafted from its first half. The closest is MovieLens, with a run of 215 and a limit of 416.
All 1.75 million handbook rows were trained on a model drafted from the first 100,000.

After 400,000 handbook rows, the next week was sent in several ways, and the following 30,000 rows were scored. Each is one run.

| The week | Refused | Mean score | Good rows over 0.5 | Frauds over 0.5 |
|---|---|---|---|---|
| Not sent | | 0.0085 | 72 | 149 |
| Concurrent feeds, chargebacks in batches of 10 | Nothing | 0.0087 | 36 | 197 |
| The same, in batches of 100 | Nothing | 0.0123 | 56 | 192 |
| Good rows until the cluster refuses one batch | After 21,500 | 0.0049 | 42 | 108 |
| Then chargebacks likewise | After 100 | 0.0283 | 455 | 159 |

The last two rows are what the limits on runs let through, from a producer that is not `train`. `train` sends no row of either file.

## The feed limit

The plan was to tighten the limits on runs. Measuring an alternating sender showed a larger fault. One good row after every 10 chargebacks passed every check, and gave 4,353 false
declines on the handbook, against 72 before. On a live cluster other producers supply those good rows, so no limit on runs would have applied there.

Each figure below is one run, as mean score and good rows over 0.5. "Test" is the data of `test_feed_limit.py`. With all limits lifted:

| Sent after the history | Handbook, of 30,000 | Sales, of 2,032 | Generated, 1.5%, of 20,000 | Test, 2.6%, of 10,000 |
|---|---|---|---|---|
| Nothing | 0.0084, 72 | 0.079, 27 | 0.016, 0 | 0.025, 0 |
| 10 positives | 0.0106, 83 | 0.089, 34 | 0.019, 0 | 0.031, 42 |
| 20 | 0.0111, 86 | 0.103, 51 | 0.024, 1 | 0.039, 42 |
| 32 | 0.0125, 94 | 0.126, 85 | 0.035, 8 | 0.053, 264 |
| 100 | 0.0240, 180 | 0.201, 193 | 0.202, 2,983 | 0.223, 2,136 |
| 500 positives in batches of 10, at twice the usual rate | 0.0093, 57 | 0.098, 35 | 0.029, 0 | 0.046, 159 |
| At 3 times | 0.0107, 81 | 0.118, 53 | 0.042, 0 | 0.061, 268 |
| At 8 times | 0.0163, 136 | 0.179, 144 | 0.092, 73 | 0.128, 293 |

So a burst of 20 keeps the mean within a factor of 1.6, and a sustained rate moves it at most in proportion. Three times the file's rate leaves room for drift.

| Option | Result |
|---|---|
| A limit of 20 to 32 on runs | It does not stop the alternating sender. It would refuse an attack wave with 80% fraud, whose longest run in 5,000 rows is about 30. |
| A token bucket over all rows | Labels alone do not distinguish a backlog from a real wave. A bucket that admits a rise from 0.1% to 4% also admits a feed at 40 times its rate. Not built. |
| A bound on the summed error | The error is known only after the step, and a real wave has a large error too. Not built. |
| Lower weights for surprising rows | It changes the arithmetic, and slows the learning of real waves. Not built. |
| A token bucket over single-label batches (chosen) | A mixed batch is evidence of the order of events, and a single-label batch is evidence of a feed. The state is three integers in the record. |

A batch of one row always has one label. The record therefore holds the producer of the latest single-label batch and its run, and the bucket is charged from the eighth row.
The limits on runs stay, because they cover what the bucket cannot: the common label, whose single-label batches are ordinary, and runs within mixed batches.

Good rows over 0.5 with drafted limits, before and after the change:

| Sender | Handbook | Sales | Generated | Test |
|---|---|---|---|---|
| Each label until refused, chargebacks in batches of 100 | 345, 43 | 44, 3 | 0, 0 | 0, 0 |
| In batches of 10 | 112, 51 | 104, 7 | 1,340, 0 | 1,621, 0 |
| In batches of 1 | 113, 54 | 109, 13 | 5,872, 0 | 3,167, 0 |
| Only chargebacks until refused, in batches of 10 | 200, 84 | 289, 51 | 9,806, 1 | 3,326, 42 |
| In batches of 1 | 197, 88 | 302, 83 | 12,896, 4 | 3,398, 151 |
| One good row after every 10 chargebacks | 4,353, 84 | 566, 51 | 18,666, 1 | 9,762, 42 |

Mixed batches of 10 and of 100 rows, and two feeds in the order of events, had no refusal on any table.

That bucket had holes. Batches with over 5% good rows counted as an attack wave, and tiny batches under new producer ids as events.
Such feeds raised false declines from 15 to 606 and 2,801 of 4,951 payments. [The next section](#weights-instead-of-exemptions) replaces it.

## Weights instead of exemptions

A feed of 5 chargebacks and 2 good rows has the labels of a wave with 71% fraud. So each refusal either admits that feed or stops that wave, and a stopped
mixed stream brings no good rows that would refill a bucket. The bound had to become a weight.

| Option | Result |
|---|---|
| Refuse by label counts | See above. Not built. |
| Weight by label counts, or subtract the change of the prior from the logit | A wave that the model has learned still counts. A rise from 0.1% to 4% would divide the weight of all other frauds by over 10. Not built. |
| Weight by errors, predicted from earlier steps | One large step with new frauds exceeds the bound by any factor. Not built. |
| Weight by the step's own errors (chosen) | They are known after the passes and do not depend on the weight. A limited step repeats its passes once, and other steps cost two more integers in each pass report. |

The weight is in the step's record, so a replay or an archive needs no state of the bucket. The reference computes it again, so `verify` checks the rule too.

Each table was drafted and trained on a history: 200,000 handbook rows (0.46% fraud), 20,000 of the test's rows (2.6%) or 7,000 sales (8%). Each figure is one run from a snapshot of that,
with batches that have a range of sequences. "30 + 70" is a batch of 30 later frauds and 70 later good rows, until 1,400 frauds are sent (900 for 90 + 10, and 300 for 5 + 2).
A wave gives good rows a new terminal and the label 1. False declines are counted on 9,906, 9,762 and 1,870 other good rows.

| Refill by each good row | Handbook: 90 + 10 | 5 + 2 | 30 + 70 | 40 + 360 | Test: 90 + 10 | 40 + 360 |
|---|---|---|---|---|---|---|
| Before the feed | 14 | 14 | 14 | 14 | 0 | 0 |
| No limit | 8,234 | 2,145 | 2,636 | 156 | 9,759 | 264 |
| Its error and 0.5 of the fraud rate; burst 16 | 110 | 368 | 1,527 | 156 | 207 | 270 |
| Its error and 0.25 of the rate; burst 12 | 56 | 83 | 253 | 208 | 104 | 270 |
| Half its error, half the usual error, and 0.25; burst 10 | 42 | 51 | 36 | 55 | 110 | 265 |
| The same, with credit that halves after 20 frauds instead of 100 | 34 | 46 | 35 | 57 | 42 | 264 |
| The same, with burst 8 (chosen) | 29 | 31 | 32 | 57 | 42 | 246 |

My first guess was that the signed sum of the errors is the shift of the scores. It only fixes the intercept. The frauds raise their own terminals and customers,
the good rows there get larger errors, and those refill the bucket: the sum stayed near 20 while the mean score rose eightfold. Half of the refill
therefore comes from the history. The other half starts an empty or imported model, and speeds up waves.

Credit that lasted 100 frauds let ordinary noise add 5 to 8 rows to the burst, and let single chargebacks overshoot after the longest run of good rows (53 false declines of 1,950, against 0).

The sales went from 29 false declines to at most 107 (591 without the limit), after one batch of 1,400 + 1,400. The limit took no weight during any of the three histories.

What it costs:

- A wave that is spread over many new values is learned later; [the guide](../docs/guards.md#feeds-of-one-label) has the figures. With 30% of the test's rows on 100 terminals,
  their mean score after 1,500 and 5,000 rows was 0.11 and 0.98, against 0.95 and 0.99. On 5 terminals, it was 0.99 after 1,500 rows.
- A limited step runs its passes twice.

### Missing chargebacks

A model that tested the change sent 30,000 good rows without their chargebacks, which is below the drafted limit on runs. The frauds over 0.5 fell from 31 of 81 to 0.
A lower limit on runs would stop training whenever fraud becomes rarer, and one chargeback would end the run. So the common label got a bucket too.

| Option | Result |
|---|---|
| The same rule with the labels swapped | An empty model, and one that recovers from a wave, must learn large errors of good rows. Not built. |
| Limit while the frauds' errors are under a quarter of the usual ones | With a tenth of the chargebacks, the test's mean score still fell to 0.31 times. A model whose errors vanish would stop learning good rows. |
| Limit while both their errors and their count are under half (chosen) | The count is compared with the drafted rate. A rate from the history would include a learned wave, and then limit the good rows after it. |

Each run sent the rows that normally come with 140 frauds, and a share of those frauds. The figures are the frauds' mean score afterwards, without and with the limit.

| Frauds sent | Handbook, 0.632 before | Test, 0.147 | Sales, 0.598 |
|---|---|---|---|
| None | 0.500, 0.611 | 0.013, 0.103 | 0.372, 0.536 |
| 10% | 0.630, 0.651 | 0.030, 0.094 | 0.418, 0.507 |
| 30% | 0.660, 0.674 | 0.060, 0.088 | 0.444, 0.496 |
| All, late in batches of 100, four times | 0.785, 0.780 | 0.129, 0.138 | 0.676, 0.668 |

Before this bucket, the late batches lost 40% of their weight while the good rows lost none, and the test's figure was 0.088.

The bucket's first capacity was in errors. A fraud of the handbook has an error of about 0.35, so that admitted 10,000 good rows, and the caught frauds still fell to 13.
The tester's batches of 10 did worst, but their size was the wrong guess: 10,000 rows in batches of 10 and of 100 left 9 and 8 of 30. Those frauds score just over 0.5, and fall together.
The capacity is now in frauds, whatever their error:

| Good rows that it admits | Caught of 30, after good rows in batches of 10, 100 and 5,000 | Log loss on the second half of 890,000 handbook rows (0.0117 without a limit) |
|---|---|---|
| Those of an error of 16 | 9, 8, 6 | 0.0117 |
| Those of 16 frauds (chosen) | 28, 29, 23 | 0.0116 |
| Those of 8 frauds | 29, 29, 29 | 0.0124. Late batches also raised the sales' false declines from 28 to 48. |

A stream with a third or a tenth of its chargebacks still leaves 24 or 19 of the 30 at its worst. With the capacity of 8 frauds it was 23 or 16, so the capacity is not the cause.
The permitted share of one half is. A quarter was worse, as above, and a share near 1 would weight every ordinary stream: the labels are those of a real fall of the fraud rate.

After that change, the tester's chargeback feeds briefly gave 175 false declines instead of 26. No good row of them had lost weight. The history had, by 267 rows,
and that model happened to react far more to one step: four histories and offsets gave 26, 27, 52 and 175 with the same rule. Its frauds had errors of about 0.2,
so a bucket of 8 admitted some 40 of them at once. That capacity is now in usual frauds too. The figures of the earlier sections precede this.

| Least error of a usual fraud | Worst false declines of 4,951, from 7 to 11: 50 + 50, 90 + 10, and 50 + 50 on another history |
|---|---|
| 1 | 175, 158, 52 |
| 0.5 | 52, 63, 15 |
| 0.375 (chosen) | 23, 29, 17. The log loss on 890,000 rows stayed 0.0116. |

The same test found that 20 consecutive frauds of a mixed stream were refused in batches of 10, and that `train` dropped most of the weight of a review file with 50% frauds.
A refusal now needs over 20 rows in one batch, and `train` refuses such a file before it sends a row.

### The handbook's loss

One run on all 1,754,155 handbook rows had a second-half log loss of 0.0137, against 0.0130 to 0.0132 in `e6a0ecc`, and 0.0129 with `feed_burst_rows = 16`. So the limit seemed to cost 5%.
`bench/accuracy/measure_feed_limit.py` now measures the loss and the feeds together. Its first run did not show the rise: it had a letter before each id, and gave 0.0126 with the limit and 0.0136 without.

The limit had taken the weight of 27 rows, in 9 steps: seven early ones without a fraud, and two with many. Any such change sends the model on another path, as another seed does.
The runs of `e6a0ecc` used real clusters, and the others the reference, which gave the cluster's losses in the nine runs that had both.

| Second-half log loss | Seeds | Mean | Standard deviation | Range |
|---|---|---|---|---|
| `e6a0ecc`, with its own draft | 20 | 0.01359 | 0.0006 | 0.0128 to 0.0153 |
| The drafted limit | 30 | 0.01355 | 0.0005 | 0.0126 to 0.0148 |
| No limit | 30 | 0.01333 | 0.0004 | 0.0125 to 0.0144 |

With both spellings of the ids, the limit was worse in 31 of 60 pairs, and by 0.7% on average, with a standard error of 0.6%. With the original ids alone it was 1.6% and 0.8%.
A burst of 16 gave the losses of no limit in all 24 pairs. **One run of this table cannot show a change of under about 10%**, which also holds for the single figures above.

The default stays 8, because 16 costs more than it gains. Each figure is one run, and the worst of ten states during the feed:

| After 200,000 handbook rows, or 20,000 of the test's | Burst 8 | 16 | No limit |
|---|---|---|---|
| Handbook: false declines among 10,000 rows after 90 + 10, from 1 or 2 | 8 | 20 | 5,596 |
| After 5 + 2 | 10 | 52 | 781 |
| After 40 + 360 | 41 | 33 | 86 |
| Test: false declines after 5 + 2, from 0 | 1 | 13 | |
| Test: the factor of the mean score after good rows alone | 0.74 | 0.54 | |

### A higher share of the usual errors

This was another attempt at a stream that lacks most of its chargebacks. The second bucket demands half of the usual errors, and admits the good rows of 16 frauds. Both were tightened:

| Share, and the frauds of its capacity | 0.5, 16 (kept) | 0.9, 16 | 0.9, 8 | 1, 4 |
|---|---|---|---|---|
| Test: the factor of the mean score with a third of the frauds, at its lowest | 0.48 | 0.71 | 0.75 | 0.83 |
| With a tenth | 0.63 | 0.81 | 0.82 | 0.95 |
| Rows discounted in ordinary streams: the test's, the sales and generated 20 | 0, 0, 0 | | 33, 13, 138 | 156, 59, 4,363 |
| Second-half log loss of the sales, and of generated 20 | 0.0891, 0.2393 | | 0.0891, 0.2394 | 0.0896, 0.2399 |

The last two pass `test_stream_that_lacks_most_chargebacks_does_not_lower_the_scores`, and hardly cost accuracy. They were still rejected. They slow the fall and do not end it, and would
equally keep the scores too high after a real fall, whose labels are the same. They also discount ordinary streams, so `train`'s note and `FeedLimitReached` would no longer mean a bad feed,
and the test that an ordinary history keeps all of its weight failed.

## Where the run is kept

| Option | Result |
|---|---|
| In the gateway or the client | It sees one feed. Two files or producers pass, and a lone feed of chargebacks beside a feed of good rows is refused. |
| In the applied batch table | It reads segments in their stored order, which is not the order of admission. A rollback would need the run of each snapshot too. |
| In each record (chosen) | A takeover or restart reads it from the head, and a snapshot's record has it for a rollback. Gateways get it, and the changed limits, with each version. It takes 5 to 8 bytes. |

The coordinator sees no rows, so the gateway sends each batch's first, last and longest runs with its submission.

The rows of a step have no order, but they are counted in the order of admission. Calling every step with both labels "mixed" was the alternative. The answer
would then depend on the step size, and one step could hold a whole grouped period.
A batch that ends a run and then exceeds a work limit can leave the run beyond its limit by one step's rows. The next batch of that label is refused, and the alert fires.

## Holding a batch before refusing it

With K = 150, two batches of 100 in a row exceed the limit, and concurrent feeds do not alternate by themselves. The first design postponed a batch only while other batches were waiting,
which needed the higher limit. Now a batch waits for up to a second, outside the queue, and returns to it when a commit has ended the run. The feeds then take turns.
A refusal depends only on committed rows, never on a step that may still fail.

The refusal is a 409 with a code of its own. A 400 tells a queue's consumer that the rows are invalid, and it may discard them. A 503 would be retried without anyone reading the message.

## Required fields

The earlier attempt was dropped because it gave no way out of an outage, and broke programs that send partial rows. Only newly drafted models have the setting, and an admin action suspends it.

The parser runs on HTTP threads, which do not know the cluster's version. It only lists the absent required fields. The gateway scores such a request, and then compares the list with the record that the
score's version read returned. So a suspension or its end applies to every request that follows the acknowledgement, on every gateway, with no queue or timeout of its own.
A refused request costs as much as a valid one, and is never forwarded to another gateway.

Parsing a request with one row of 48 fields, best of 12 alternating runs on a busy machine (worst in parentheses):

| Variant | ns |
|---|---|
| Release e6a0ecc | 1,320 (1,550) |
| Count required fields while parsing them | 1,457 (1,689) |
| Compare the existing presence counts after each row, with vector instructions (chosen) | 1,411 (1,636) |
| The same build, with no required field | 1,396 (1,646) |

The first variant cost models without required fields as much. The chosen check is 1% of the parser's profile. The rest of the difference from the release lies in other functions.

Callgrind found it later, and also why `neurocut score` used more client CPU. Strict categories were the wrong guess: neither profile showed them.

| Instructions | e6a0ecc | Before | After | Cause |
|---|---|---|---|---|
| Parsing that request | 23,868 | 24,903 | 24,311 | The check for an unquoted timestamp and the slow path of a category were inlined into the loop over fields. Now they are calls. Of the remainder, 144 are the weight of a common value. |
| `neurocut score`, for each CSV row of 13 cells | 18,472 | 19,745 | 18,350 | It hashed each row for training (580), and searched every cell for line breaks (850). Now it searches only records that can have one. |

**Training accepts such rows.** The transactions that were scored during an outage get their labels later, when the requirement is back. Refusing them would lose labels that cannot be replaced,
and stop a feed that cannot skip a batch. They are also the only thing that teaches the model what an absence means. A feed that drops a field by mistake raises the alert `FieldMissing`.

## The buckets and their results as of dd71d737

- The capacity is the error of `feed_burst_rows` usual frauds, each counted as at least 0.375.
- The usual error comes from the model's last few hundred frauds, and the margin is at least a quarter of it. So the limit follows a lasting rise.
- An attack wave has something in common, such as its terminals. Once the model has learned that, its rows have no error and take nothing.
- Good rows that arrive ahead of their frauds fill the bucket beyond its capacity, until frauds arrive. So a late batch can restore the scores.
- A second bucket limits the good rows. While frauds arrive at under half of both their drafted rate and their usual error, the surplus of good rows gets a lower weight.
  It admits the good rows that normally come with twice `feed_burst_rows` frauds.

Within the limits, the scores still follow the labels. On the Fraud Detection Handbook, with about 15 false declines in 9,906 good payments:

| Sent | Without the limit | With it |
|---|---|---|
| 900 chargebacks with 10% good rows | 8,234 false declines | 19 |
| 1,400 chargebacks with 70% good rows | 2,636 | 28 |
| 1,400 chargebacks with 90% good rows | 156 | 78 |
| 30,000 good rows without their chargebacks: the frauds over 0.5 among 94, which were 60 | 52 | 59 |
| A wave of 4% of the rows on 5 terminals: its mean score after 2,000 rows | 0.96 | 0.99 |
| The same on 100 terminals, after 6,000 and 20,000 rows | 0.77, 0.93 | 0.34, 0.97 |
| A wave of 30% on 100 terminals, after 5,000 rows | 0.97, with 681 false declines | 0.13, with 26 |

The largest rise of the mean score on three tables was 3.1 times, and the largest rise of false declines from 0 to 2.7% of the good rows.

[Refusals](feed-refusals.md) have since replaced the lower weights, and also apply to ranges.

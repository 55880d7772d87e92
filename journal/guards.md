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

The last two rows are what the limits still let through, from a producer that is not `train`. `train` sends no row of either file.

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

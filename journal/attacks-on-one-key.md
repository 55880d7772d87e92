# Telling an attack on one key from a backlog

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

## The problem

[The feed limit](feed-refusals.md) judged a batch by its labels alone. In a topic or a queue that is keyed by terminal, an attack of 20% of the traffic is 75% to 100% of one partition, which are the
labels of the backlog that it must refuse. [The partition stopped](bug-keyed-wave-is-refused.md). A backlog in one partition of a topic was learned, because `ingest` admitted any topic with up to 60% frauds.
No rule on labels can fix both.

## Options

| Evidence | Result |
|---|---|
| A balance over several steps of `ingest` | Not built. It does nothing for a queue consumer or after a pause, and admits more backlogs. |
| The producer has sent ordinary rows before | Not built. So has the partition into which a backlog is written. |
| The Kafka message key | Not built. Other producers have none, and a backlog may have one constant key. |
| Count the frauds of one value once | Rejected by arithmetic: the test's 900 chargebacks have about 180 terminals, so batches of 90 + 10 would pass. |
| 90% of the frauds share a value of any field | Rejected: real chargebacks share a currency or a channel. |
| That, for a field that has many values (chosen) | It needs to know those fields. |

| Which fields have many values | Result |
|---|---|
| Those with `hashes` | Only new drafts have them, and only from 1,000 values. The test has 500 terminals. |
| A list that `draft` writes | Upgraded and hand-written models would lack it. |
| The batch's own good rows | A strong attack leaves none. |
| Each gateway's recent traffic | A restart would change which batches are refused. |
| A mask in the record, to which each batch adds (chosen) | It works for every model, and follows rollbacks and exports. |

The gateway puts a field's values in a batch's first 48 good rows into 256 buckets. The field is diverse with 20 used buckets and none over 8 rows. The mask only grows, so the test must be strict:
a value of 60% of all rows passes once in about 10^9 batches.

A slow stream has one or two frauds in a batch, which is no evidence, so my first version still refused an attack of over 60% of such a stream. Each parser of a gateway now remembers the last frauds.
Unlike the key fields, they need not be in the record: losing them adds three rows to a surplus that may reach 20. A resend does not count again, or a backlog would pass at its fourth attempt.

## A busy topic

`ingest` gave equal seconds to the lowest partition, so a busy topic was learned one partition after another. A partition without fraud then made a run of good rows, which the model also learned as one.
The partitions now take turns in proportion to their lags. A turn for each row had [cost over half of the throughput](kafka-ingest.md#speed) with 100 partitions, so a step has 4 turns.
A step of thousands of rows still has long batches without fraud. `ingest` declares those complete if the step's other batches have the frauds.

`ingest` still declares a partition's fraud-heavy batch complete, for a key that is no field of the model. The topic's share for that fell from 60% to a third.

## What it costs

One run each, after 10,000 rows with 1.3% fraud. The model had 47 false declines among about 4,900 good rows. No other rows came between the batches.

| Feed | Refused | False declines |
|---|---|---|
| 900 frauds of one terminal among 3,600 other rows | No | 66 |
| Among 100 other rows; 1,000 frauds alone | No, as without guards. Both were refused before. | 1,877; 3,650 |
| 900 chargebacks and 100 good rows, all with the terminal `unknown` | No | 1,144 |
| That backlog with its own terminals, sorted by them, in batches of 10, 50 and 100 | After 290, 50 and 0 rows | 113, 52 and 47 |
| Batches of 5 + 2 | After 30 chargebacks, as before | 71 |

So a late backlog of one key is now learned, and raises all scores until other rows follow. It has the same rows as an attacked partition, and complete traffic comes first.
[Such steps now keep the base rate](bug-key-attack-raises-base-rate.md), and [the shared value must be rare](bug-frequent-value-exempts-backlog.md).

`bench/ingest/measure_ingest.py --rows 1000000 --partitions 100 --discard`, alternately on three cores of an overloaded machine, took 9.2, 9.7 and 8.5 s of CPU time before, and 11.1, 9.6 and 13.7 s with 8 turns.
With 4 turns, a second series gave 11.0, 11.0 and 11.5 s before, and 9.4, 10.1 and 13.1 s after, which is within the noise.
The gateway's work for the masks was not measured.

## What no rule can tell

- A wave of 70% on many keys, and batches of 5 chargebacks and 2 good rows, are samples of one distribution. The second must be refused, so the first is.
- A wave of 50% begins with at least 30 frauds in 42 rows with a probability of 0.4%, and a long one has such a stretch somewhere. A rule that stops 5 + 2 earlier refuses more of those waves, and
  a backlog of 50 + 50 passes in any case.
- A partition with up to a third of the rows, all of them frauds of many keys, is a backlog or a wave in a topic whose key is no field.
- A stream without chargebacks must stop within 37.5 usual gaps, or [over 30% of the caught frauds are lost](feed-refusals.md#how-much-may-pass-before-a-refusal). After a fall to a tenth, the first gap alone is that long in
  e^-3.75 = 2.4% of the cases. Trusting every gap over 10 usual ones as proof of a fall would give e^-2.75 = 6.4% instead of 9%, for one more special case.

## Limits

- A backlog that is sorted by a key passed for each key that filled 90% of a batch. [Now two keys do](bug-backlog-grouped-by-key.md).
- A cluster that has never had 48 good rows in one batch knows no key field, and neither does one whose gateways or coordinator are not upgraded.

# Learning from Kafka exactly once, with late labels

## The problem

An ordinary consumer, which commits its offset after each acknowledgement, applied 102,800 rows for 100,200 messages after three kills. Chargebacks name a
transaction days later, and the product could not take them at all. [docs/ingest.md](../docs/ingest.md) describes the result, and has the current figures.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the position lives | The cluster's producer record. After a conflict or a failed fetch, a partition discards its state and asks again. | Group offsets: they do not commit with the step, or go back with a restore. |
| The consumer group | A handle of its own that fetches nothing. Each partition has a cursor on librdkafka's simple consumer. | Fetching through the group: all partitions share one queue, so holding one back for its labels needs pause and seek around every rebalance. |
| The identity of the brokers and the topic | Metadata of producers without rows, under ids that depend only on the stream's name | Putting it into the producer id, as first planned. A mirror would then get fresh ids and be learned again in silence, instead of stopping. |
| A recreated topic | The first and [the last](#a-recreated-topic-without-its-first-offset) message that were read, checked after every lost connection | Topic ids: librdkafka 2.0.2 has none. The end offset alone misses a topic that has grown past the position. |
| The decision after a rollback | `--replay-undone V`, sent as `no_rollback_after` | A plain flag: left in a service's unit, it would replay the next bad feed at the automatic restart. |
| A row that the cluster refuses | Bisecting the batch in memory | Fetching again with a smaller batch: a dozen round trips for each bad row. |
| The store | RocksDB without a write-ahead log. Progress and labels are flushed atomically. | LevelDB has no merge operator, compaction filter or partitioned filters. It was not measured. |
| Counting late labels | A second column family with the learned ids | Counting unmatched labels: with several processes, most belong to the others. |

RocksDB costs every start of `neurocut` about 4 ms and 8 MB of mostly shared pages (an empty program: 3.2 ms without it, 7.3 ms with it, 5.1 ms linked statically). It stays a shared library, so that Debian's fixes reach it.

## A recreated topic without its first offset

The first message's fingerprint expires with that message, so after one retention period nothing identified a partition. A recreated topic that had passed the old position was then read from
there: the test's 19 messages were skipped with exit code 0. In a labels topic, the skipped chargebacks would have become good rows.

| Option | Result |
|---|---|
| Topic ids | librdkafka 2.0.2 has none. |
| A new producer for a recent message, now and then | Producers are kept for ever, and retention can still leave only messages after the latest one. Not built. |
| The group's committed offsets, which Kafka deletes with the topic | They also expire by themselves, and `--until-end` has no group. Not built. |
| Timestamps against the time of the read, alone | A producer may set old timestamps, and an ordinary one may be ahead of our clock. |
| The last message read, stored with each batch (chosen) | If any learned message is retained, so is this one. It commits with its offsets, and costs 40 bytes a batch. |

For that, a range above all of a producer's sequences now replaces its metadata. The labels topic's mark is in the label table's progress. The mark includes the value's hash, since keys are often absent.
If the marked offset has no message, a topic without compaction is refused. A compacted one is refused if its oldest message is newer than the mark. So what still passes is a compacted copy with
old timestamps that lacks both marked offsets, which no query can tell from the original.

## Ways to teach negatives

The first design closed a window when every labels partition had a later message. Each of these passes that rule, and now has a test:

- A label with misspelled keys has a time and no id, like a heartbeat. So a heartbeat may have no other key.
- With a dead-letter topic, a wrong `--label` moves every chargeback there while heartbeats go on. So a run of malformed labels stops the partition.
- A label from the year 2100 closes every window.
- An added labels partition is unknown to the reader. So the partition count is queried after the reads, before the watermark advances.
- Retention deletes labels before a new process reads them.
- A feed resumes after a stall, and its first label has the present Kafka timestamp while the backlog is still on its way. Letting only heartbeats close windows would be simplest, but would stall
  a busy feed that sends none. So labels after a gap count only after a heartbeat or an hour. That hour [proved too weak](label-feed-completeness.md).
- The labels topic is newer than the payments, as on a first run. Its first heartbeat closed every old window, and all of that history was learned as good. A feed that begins with a backlog looks the same,
  so such a row now stops its partition until the user declares which it is. Stopping every row from before the first message would stop each ordinary start, whose first chargeback comes days after the first payment. [It does so now](label-feed-completeness.md#the-feeds-beginning).
- A payment that has `"fraud": 1` itself got the default 0, because the join left that key out. Its own label now replaces the default.

## Speed

Rows of 48 fields, on four cores of a machine with a load average of 25 to 90. Single runs unless a range is given.

| Change | Thousand rows a second |
|---|---|
| One thread, default steps of 800 rows, one server on the same cores | 50 |
| Steps of 4,000 rows | 60, at 9.6 µs of CPU a row, three quarters of it in parsing. One thread thus cannot pass 105. |
| Parsing chunks of 512 messages on four threads | 87 |
| That, with a proxy that discards the batches: 4 partitions; 100 partitions | 158 and 197; 58 |
| Equal seconds go to the lowest partition instead of round robin, so a step has few batches | 180 and 208; 133 |

With a real cluster on 12 shared cores, one server gave 80 with one saturated thread, six servers with steps of 8,000 gave 113, and four with steps of 10,000 gave 138.
The goal of 160 through a real cluster was not reached on this machine, and an idle one was not tried.

While 100 million labels loaded, memory rose from 1.14 GB at 46 million to 1.30 GB at 90 million and then stayed there. Our guess is that the block cache was filling with filters.
The lookups raised it to 1.57 GB.

## What failed

- Debian 12's `prometheus::Exposer` answers 404 in a minimal program, and aborted ours with a smashed stack at the first scrape. The metrics are served with Beast.
- The mock cluster keeps 5 MB a partition, delivers aborted transactions, and cannot compact, add partitions or use TLS. No production broker is among Debian's or conda-forge's packages. A fake behind a
  C++ interface would have skipped the part most likely to be wrong, which is how librdkafka reports markers and ends. So the tests have a broker of 300 lines that speaks the wire protocol.
- The mock takes 3 s to form a group, and silently drops a member with a shorter session timeout.
- Two stalls at 100 partitions were faults of the benchmark. Its proxy did not record offsets, so idle partitions started again; and its broker ignored `fetch.max.bytes`.

## Throughput and accuracy

One process, with rows of 48 categorical fields and a linear model. The machine was a 32-core AMD EPYC, which also ran the broker and the cluster. It was otherwise idle for the first row, and had a load average of 30 to 90 for the others.

| `bench/ingest/measure_ingest.py` | Cores | Thousand rows a second | Peak memory |
|---|---|---|---|
| `--rows 8000000 --servers 8 -- --step-rows 10000` | 32 | 199 | 0.6 GB |
| `--rows 2000000 --discard`, where a proxy acknowledges the batches | 4 | 180 to 208 | 0.5 GB |
| The same with `--partitions 100` | 4 | 133 | 1.2 GB |
| The same with `--labels 20000` | 4 | 76 | 0.5 GB |
| `--rows 2000000 --labels 100000000`, where each row finds a label at a random position | 4 | 24, after 11 minutes of loading | 1.6 GB, with a table of 1.9 GB |

`ingest` takes about 9 µs of CPU for such a row, on up to four threads. The cluster takes more, so to catch up quickly, raise `--step-rows`; large steps learn less well.

`bench/ingest/compare_late_labels.py` ran on the Fraud Detection Handbook's 1.75 million simulated payments, with customer, terminal and amount. Each fraud became a chargeback within a delay of 7 days.
Both models scored each day after learning the rows that were over 7 days old. In the second half:

| Model | Log loss | AUC |
|---|---|---|
| `ingest`, joining the chargebacks | 0.0311 | 0.879 |
| `train` on daily files of joined rows | 0.0312 | 0.878 |

# `ingest` trusted offsets that another client had claimed

Found by a model testing the known issues.

**How it showed.** A client with a train token of its own claimed 1,000 sequences of `kafka:payments:0`. `ingest` never learned those messages, and exited with 0.

**Cause.** Every applied sequence counted as read.

**Fix.** The stored read mark covers each message that `ingest` has claimed. So a committed message among the claimed offsets behind the mark stops the command, until `--skip-offsets` names it. The other client may have sent those rows, so they are not learned unasked. It costs one query and at most one fetch for each such range when a partition opens.

Reserving the prefix `kafka:` in the gateways was rejected: programs may use it, and `ingest` has no credential that other training clients lack. Two cases remain. A client can store a valid mark on purpose. And a claim that is shorter than one step is hidden if a pipelined batch of a busy `ingest` is applied behind it, since that replaces the mark; a second `ingest` leaves the same record. Both need producers that belong to a token.

**Test.** `test_offsets_of_another_client_stop_ingest`, and the expected failure `test_short_claim_ahead_of_a_busy_stream_is_noticed`.

## Attempts at the short claim

It is still open. A busy stream makes no query, so the claim may be any distance ahead of it.

| Option | Outcome |
|---|---|
| Send a step only after the previous one is acknowledged, and still build it meanwhile | Built. `ingest` then stopped at the claim. But `measure_ingest.py --servers 1 --rows 600000` learned 29,500, 20,100 and 29,800 rows a second instead of 45,200, 32,200 and 39,500, in alternating runs on three busy cores. A stored valid mark still passes, so it was not kept. |
| Stop if a conflict is with offsets that this process has not sent | On paper: the late batches of a partition's previous owner look the same, so every failover could stop the stream. |
| Store the boundaries of the batches in flight with the mark | On paper: the same, since the previous owner has other boundaries. |
| Query the producer before each step | On paper: it misses a claim between the query and the commit. |

An exact fix at full speed needs the cluster to record which ranges came without metadata, which is a new table format.

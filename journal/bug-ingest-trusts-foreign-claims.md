# `ingest` trusted offsets that another client had claimed

Found by a model testing the known issues.

**How it showed.** A client with a train token of its own claimed 1,000 sequences of `kafka:payments:0`. `ingest` never learned those messages, and exited with 0.

**Cause.** Every applied sequence counted as read.

**Fix.** The stored read mark covers each message that `ingest` has claimed. So a committed message among the claimed offsets behind the mark stops the command, until `--skip-offsets` names it. The other client may have sent those rows, so they are not learned unasked. It costs one query and at most one fetch for each such range when a partition opens.

Reserving the prefix `kafka:` in the gateways was rejected: programs may use it, and `ingest` has no credential that other training clients lack. A client with the train right can still copy a read mark on purpose. It then is an `ingest` process to the cluster, and could as well send wrong rows.

**Test.** `test_offsets_of_another_client_stop_ingest`, and `test_short_claim_ahead_of_a_busy_stream_is_noticed`.

## The short claim

A claim that was shorter than one step stayed hidden if a pipelined batch was applied behind it, since that replaced the mark. A busy stream makes no query, so the claim may be any distance ahead of it.

| Option | Outcome |
|---|---|
| Send a step only after the previous one is acknowledged, and still build it meanwhile | Built. `ingest` then stopped at the claim. But `measure_ingest.py --servers 1 --rows 600000` learned 29,500, 20,100 and 29,800 rows a second instead of 45,200, 32,200 and 39,500, in alternating runs on three busy cores. A stored valid mark still passes, so it was not kept. |
| Stop if a conflict is with offsets that this process has not sent | On paper: the late batches of a partition's previous owner look the same, so every failover could stop the stream. |
| Store the boundaries of the batches in flight with the mark | On paper: the same, since the previous owner has other boundaries. |
| Query the producer before each step | On paper: it misses a claim between the query and the commit. |
| Apply a batch only if the preceding sequence is applied | On paper: a claim of a batch's last offset satisfies that. |
| Apply it only if the producer has the predecessor's metadata (chosen) | `previous_metadata`. The batch that meets the claim fails, and so do those behind it, so the mark stays before the claim. |

It was first assumed that an exact fix at full speed needs a new table format. The condition needs none, but such a batch also replaces the metadata below a claim, so that the error names only the foreign offsets.
A pipelined batch that gets 409 is resent alone, since its predecessor may only have been delayed.

**Cost.** The same benchmark, alternately on three cores of a machine with a load of 45 to 65, learned 43,200, 35,000, 32,500, 35,500, 32,500 and 46,800 rows a second before, and 22,600, 29,700, 47,900,
28,400, 37,100 and 34,900 after. The medians differ by 8%, which is within that noise. In four further runs, with 1 to 4 partitions, no batch was refused or resent.
Before cluster version 5, `ingest` uses the first option. After a failed batch, a partition waits for its others, so the halves of a refused batch are no longer learned in parallel.

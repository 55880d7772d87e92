# Applying a file exactly once

## Problem

`neurocut train` must apply no row twice when it runs again, even if the file was saved in another format or
`--batch-rows` changed. The cluster remembers only which sequences of a producer were applied.

## Options for the batch size

| Option | Result |
|---|---|
| The batch size is part of the producer id | Another size applies every row again. |
| Sequences count from 0 at every size | Another size gets 409 only while the receipts last. Later its batches count as duplicates, and the wrong rows are skipped silently. |
| One fixed size | Safe, but it rules out smaller steps, and smaller requests for wide rows. |
| The first sequence encodes the size (chosen) | A later run reads the size from the producer's ranges and adopts it. The ledger stores ranges, so a high first sequence costs nothing. |

## Concurrent first runs

Two first runs with different sizes can start at the same moment. At first each sent one batch and read the
ranges again, so one of them stopped, but both first batches were applied.

| Option | Result |
|---|---|
| Every size starts at sequence 0, and the loser gets 409 | After a crash behind that batch and the expiry of its receipt, no run can tell how many rows it held. |
| Sequence 0 is always the first row alone, and its sender chooses the size | If the sender crashes, no other run may take over, because it could be merely paused. |
| The coordinator applies a batch with `only_if_first` only for a producer without batches (chosen) | The winner's sequence records the size in the same step that applies it. The loser rewinds and adopts it. |

The ledger check alone is not enough, because both batches could enter one step. The coordinator therefore
admits one such batch for each producer at a time, and answers the others with 429.

## The producer id

Hashing the file's bytes would make a copy with CRLF a new file. The first id hashed the rows as they are sent: the
model's fields in the model's order, numbers in their shortest form, and the label. The hash is needed before
the first batch, and a pipe cannot be read twice, so validation writes the rows to a temporary file. That also
protects against a file that changes during the run.

That id was wrong in three ways. A file with one appended row was learned again in full. So was a pandas frame as CSV
and then as JSON Lines: `True` becomes `true`, numbers lose all but 10 decimal digits, and the float32 0.1 becomes
0.1000000015. And a reused `--producer-id` had its new rows reported as applied once the receipts had expired.

| Option | Result |
|---|---|
| Remember files on the client, by path | Fails for a pipe, a copy or another machine. |
| A hash for each row or batch | The ledger grows with the rows, and real repeated events are dropped. |
| Query the hash of every prefix | Also finds appended files under the first id, but costs the controllers a lookup for each row. |
| The id hashes the rows up to the first new one, and 16 bytes of producer metadata hold the end and the hash of all rows (chosen) | One query for each earlier run. The same metadata exposes a reused `--producer-id` for ever. |

Two different files can have the same first row. The second then tries ids that cover 2, 4, 8 and more rows. It may
also be an edited or truncated copy, which 16 bytes cannot tell apart from a coincidence. Refusing it would stop
unattended jobs whose rows often repeat, so it is applied with a warning.

Hashing the encoded inputs would have removed all differences in spelling, but amounts in one bucket would then be
equal, and a new row could be reported as applied.

`--shuffle` first permuted the rows before they were hashed, so an appended row changed every hash. Now only the rows
of one producer are permuted, when they are sent, and a bit of the metadata tells a later run to do the same.

The first id is still queried, so its files stay applied. It has no metadata, so a longer file finds it only by
querying the hash of each prefix. One connection gets about 18,000 answers a second, so that search is limited to the last
100,000 prefixes, and to models that the first release can have created.

A sliding window is still learned twice where it overlaps, with a note. Finding the overlap needs a second key for each file.
The row with the lowest hash in an overlap is a suffix minimum of the old file and a prefix minimum of the new one, so about
ln(rows) keys and queries would do. It was not built: each key would be a producer without rows, which the protocol lacks, and
one file a minute would reach the producer limit in about four years.

## Retries

The first version dropped the connection at the first 429. Later batches that were in flight then came back as
duplicates, without their score-before-learn logits. The client now collects the outstanding responses first.

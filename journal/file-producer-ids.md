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

Two first runs with different sizes can start at the same moment. Each sends one batch and reads the ranges
again, so at least one sees the other and stops. Their first batches can overlap.

## The producer id

Hashing the file's bytes would make a copy with CRLF a new file. The id hashes the rows as they are sent: the
model's fields in the model's order, numbers in their shortest form, and the label. The hash is needed before
the first batch, and a pipe cannot be read twice, so validation writes the rows to a temporary file. That also
protects against a file that changes during the run.

## Retries

The first version dropped the connection at the first 429. Later batches that were in flight then came back as
duplicates, without their score-before-learn logits. The client now collects the outstanding responses first.

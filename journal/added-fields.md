# Adding a field to a running model

## Problem

The fields were part of the model's fingerprint, which every data directory, link and archive checks. A new field so needed a new cluster, without
the snapshots and the archive. Yet only gateways and file readers use fields: the log and the servers have hashed inputs.

## Where the list is

| Option | Result |
|---|---|
| Rewrite the model file on every node | Changes the fingerprint, and is not atomic |
| In the admin state, with its count in each record, like the configuration | Gateways, exports and archives would each need a second fetch |
| **In each record, like the rates** | All three have the record of their version already. A field adds about 9 bytes and its name to each record, so there are at most 64. |

## How a gateway learns of it

The reply cannot wait for every gateway, because one may be cut off. Following the newest record is not enough either: a client can be faster
than the record, and a restarted gateway has none. A 400 would then make a producer drop a valid batch.

So a parse that finds an unknown field keeps its body, waits for a linearizable version read, and is repeated if that read has more fields.
Without a majority it gets 503. This made following the records unnecessary. A valid request pays one atomic load.
The field comes from a completed read, so the score's own read has at least its version, and the archive can reproduce the score.

`GET /v1/model` reads the version too. Proxies may use it to check a connection, so it reports a failed read as `fields_current`
instead of 503. `train` and `score` wait until that is true; otherwise they would leave out the new column.

## Rollback

| Option | Result |
|---|---|
| Remove the field | Every client that sends it gets 400, during an incident |
| Accept and ignore it | Rows are learned without it, silently, and a resend has other content |
| **Keep it** | Its inputs have their values of the restored version, as just after an addition at that version |

The list only grows, so its length orders two copies.

## Row identity

`train` stores a hash of each row's values with its id. With the new field in that hash, every learned row of an overlapping file would count as changed.
A second key for each addition would multiply the keys. Added fields are left out instead, and an export lists them so that its cluster does the same.
The cost: a known id that differs only in an added field is skipped, and not refused.

## Other traps

- The counters of absent values are lists by field index, and a new category would have shifted the numeric fields. They are now ordered by age.
  A gateway that has not met a field reports a shorter list, which means that all its rows lacked it.
- Files match columns in any letter case. Adding `Amount` beside `amount` would have taken the old field's column, so it is refused.
- `verify` generates the benchmark's rows again from the model file, so `bench` generates only the initial fields.
- A field with the label's name would have made every message of a running `ingest` a dead letter. That process now exits.

## Measurement

The Fraud Detection Handbook, with a model drafted and trained on 200,000 rows without the terminal. The scores are those of rows 400,000 to 450,000; one run each.

| | Mean score | AUC | Average precision |
|---|---|---|---|
| Before | 0.00717 | 0.662 | 0.26 |
| Just after `fields add`, which took 0.12 s, with the terminal in each row | 0.00718 | 0.661 | 0.26 |
| After 200,000 more rows | 0.00938 | 0.909 | 0.63 |
| The same without the addition | 0.00893 | 0.740 | 0.33 |

The second file repeated 50,000 learned rows, and `train` skipped exactly those.

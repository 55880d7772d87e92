# New rows under a used batch id got 200 and were dropped

Also recorded as `stale-producer-drops-batches`. Found by a model testing the documented caveats, and by a model testing the public interfaces.

**Symptom.** Once the idempotency records had expired, a producer that restarted its numbering got 200 for 1,500 rows, of which 500 were applied.
A forked Python `Producer` lost its batches in the same way.

**Cause.** The coordinator answered "duplicate" for an applied id whose hash it no longer had. It did the same for a batch that a rollback had undone.

**Fix.** Those cases get 409, with `batch_content_unknown` and `batch_rolled_back`. The applied batch table keeps each producer's last hash for ever, so the
resend after a restart still gets 200. It also keeps the rollbacks, and each producer's first and last version between two of them, from which the producer
query derives `rolled_back`. Tables of earlier formats are migrated from their remaining idempotency records and admin actions. Where those cannot tell, the
query says `unknown` or `unrecorded`.

**Options not taken.**

- Keeping every hash would add 8 bytes for each batch for ever.
- One first and last version for each producer cannot tell whether a rollback between them undid any of its batches.
- A 200 with a `rolled_back` flag would keep old consumers running, but a program that feeds the undone rows again would lose them silently.

**Tests.** `training/resent_batch_test.cc`, `replication/rollback_history_test.cc`, `applied_batch_table_migration_test.cc` and `system/test_resent_batches.py`.
The system tests fail on `d6211c7`. The simulation's history checker compares every resend and producer query with its own ancestry of steps.

Both reproductions pass. The one with the forked `Producer` waited for the last batch's record to expire, which no longer happens, so it now waits for the first batch's.

**Cost.** Format 4 of the log, the applied batch table and its export. An archived producer takes about 55 bytes and its metadata, where it took 48 in all.
A late resend of an older batch, and a resend after a rollback, are now errors. A release's last hash that had expired before the upgrade cannot be recovered.

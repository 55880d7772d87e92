# `train` accepted the producer id of another program

**Found by** a model testing the clients. With sequence 7 in use, 700 rows were applied before a 409.

**Cause.** Without metadata it sent batches from sequence 0 on for the cluster to compare, also unapplied ones.

**Fix.** A used id without matching metadata is refused.

**Test.** `test_the_producer_id_of_another_program_is_refused` in `tests/system/test_train_once.py` fails with d6211c7.

**Cost.** An interrupted named run of the first release can no longer be resumed within 5 minutes. The error gives its
applied rows.

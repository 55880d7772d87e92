# An attack on one key gets its partition refused (open)

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** With partitions keyed by terminal, a wave of 20% is over 60% of one partition. Its queue consumer exits, and `ingest` stops that partition in a busy topic or after a pause.
- **Cause.** The cluster judges each batch alone. `ingest` judges the batches of one step together, but orders one second's rows by partition.
- **Done.** `consume_queue.py` has `--assume-complete`, so the error's advice can be followed.
- **Not done.** Taking turns within a second leaves the attacked partition's tail alone, and does not help after a pause. A balance over several steps would also admit a backlog in one partition of a busy topic. Neither was built; a stop loses no row.
- **Tests.** `test_queue_consumers_that_declare_complete_rows_learn_an_attack_on_one_key`, and the expected failures of `test_feed_issues.py`.

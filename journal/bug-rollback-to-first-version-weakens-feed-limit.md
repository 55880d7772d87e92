# A rollback to the first version weakened the feed limit

- **Found by** a model that checked clients' records.
- **Symptom.** After `rollback --to-version 0` and the same history, a feed without chargebacks was refused after 11,900 rows instead of 3,300. A fraud's score fell to 0.045 instead of 0.14.
- **Cause.** A record with applied rows and no balance counts as that of an upgrade, whose runs are unknown. The rollback restored the empty balance, but kept the count of applied rows.
- **Fix.** A rollback to an untrained model stores a longest run of one row. An empty message would not do, since snapshots, exports and steps without rows drop it.
- **Test.** `test_rollback_to_the_untrained_model_restores_its_limit_on_good_rows`.
- **Cost.** None.

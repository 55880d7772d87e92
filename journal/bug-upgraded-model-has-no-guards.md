# A model from before the guards had no limits

- **Found by** a model that tested the known issues of 622ba7d2.
- **Symptom.** After an upgrade from e6a0ecc, 900 chargebacks took the false declines from 30 to all 10,000 good payments.
- **Cause.** Only `draft` wrote limits, into the model file.
- **Fix.** A model without limits derives them from its base rate, which each record already has. So they apply to the first batch after an upgrade, and need no stored state.
  Counting labels from the upgrade on was the alternative, and would have admitted that first feed.
- **Cost.** A hand-written model now gets refusals too, once it has learned 100 positive rows at a rate of up to 10%.
- **Not fixed.** A model without `base_rate_bias` has no learned rate, and [now counts labels](bug-model-without-base-rate-has-no-limits.md). No old model gets required fields: the cluster does not store which fields its rows had.
- **Tests.** `test_model_without_guards_refuses_a_backlog_once_it_has_learned` and `DerivedLimitsTest`.

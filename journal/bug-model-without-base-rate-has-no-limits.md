# A model without `base_rate_bias` derived no limits

- **Found by** a model that checked the known issues for missing attempts.
- **Symptom.** 900 chargebacks raised 16 false declines to 4,923.
- **Cause.** The limits were derived from the base rate, which such a model does not track.
- **Fix.** Its records count the labels instead, from the upgrade on. So it is unprotected until 100 more frauds have come.
- **Test.** `test_model_without_a_base_rate_refuses_a_backlog`.
- **Cost.** Such a model now gets refusals too.
- **Raw inputs** were first left out, only because the simulation uses such models. Now every model counts while a limit depends on the rate. The simulation's models lift all limits, so their records are unchanged. `test_model_of_raw_inputs_without_a_base_rate_refuses_a_backlog` was an expected failure.

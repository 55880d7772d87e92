# Open: with small weights and large steps, activity regulation oscillates

Found by a model stress-testing the limits.

- **How it shows.** With weight deviations of 0.1 and steps of 2,000 rows, two sparse layers have 5 and 0 active neurons in one version, and 276 and 191 after the next step.
  `target_active` is 64. With steps of 200 rows they have 59 to 64. The scores equal the reference.
- **Cause.** `RegulateThreshold` moves a threshold by up to an absolute 0.1 in a step, whatever the scale of the layer's sums.
- **Why it is open.** A relative change needs a new version of the arithmetic. No code was tried.
- **Test.** `test_regulation_holds_the_activity_with_small_weights[2000]` in `tests/system/test_known_learning_issues.py` is a strict expected failure; `[200]` is its control.

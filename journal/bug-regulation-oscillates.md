# With small weights and large steps, activity regulation oscillated

Found by a model stress-testing the limits.

- **How it showed.** With weight deviations of 0.1 and steps of 2,000 rows, two sparse layers had 5 and 0 active neurons in one version, and 276 and 191 after the next step.
  `target_active` was 64. With steps of 200 rows they had 59 to 64. The scores equalled the reference.
- **Cause.** `RegulateThreshold` moved a threshold by up to an absolute 0.1 in a step, whatever the scale of the layer's sums.
- **Fix.** With `relative_regulation`, a step moves a threshold by at most a fifth of its value. It is the default in version 4 of the defaults, so stored models keep their
  arithmetic, and the oscillation, until they adopt the key through an export. The finder's script now gives activities of 64, 64 and 63.
- **Not built.** A fixed rate for each layer from the initial weights. Training changes the scale of the sums, and an imported network has no generator settings.
- **Cost.** Thresholds of 0.5 or more move as before. By the formula, one that is 0 needs about 53 steps of 2,000 rows to reach 0.5, instead of 5. The log losses of `draft` and `train`
  are the same to four decimals, before and after, on the sales reports and on the generated tables of 3, 20, 100 and 400 fields. The other tables of docs/accuracy.md were not rerun.
- **Tests.** `test_regulation_holds_the_activity_with_small_weights[2000]`, `RelativeChangeIsAtMostAFifthOfTheThreshold`, and the independent Python model.

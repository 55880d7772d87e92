# Open: one absent field multiplies a drafted model's mean score

Found by a model testing the documented caveats.

- **How it shows.** On synthetic sales whose fraud shows only in the ratio of two fields, rows without one of them get a mean score of 0.42, and complete rows 0.031.
  The finder measured up to 26 times. The scores equal the reference.
- **Cause.** An absent field sets no input. A model that never trained on that has nothing to cancel the other field's large weights.
- **Why it is open.** Dropping fields in training changes the arithmetic, and required fields would refuse scores during an upstream outage. No code was tried.
  With each field absent from a tenth of the training rows, the finder measured at most 1.45 times.
- **Test.** `test_absent_field_keeps_the_mean_score` in `tests/system/test_known_learning_issues.py` is a strict expected failure.

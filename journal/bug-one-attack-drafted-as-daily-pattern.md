# `draft` took one attack for a daily pattern

Found by a model that tested [`hour_weight`](bug-night-fraud-underscored.md) before its release.

- **How it showed.** A file of three days had one attack of two hours, and got an `hour_weight` of 6.28. On 14 days with a label delay of one day, the recall at 1% false positives fell
  from 0.111 with the draft of `622ba7d2` to 0.023, and the AUC from 0.82 to 0.72.
- **Cause.** `draft` multiplied any effect of the hour by 4, also one that a single day explains.
- **Fix.** Only the effect that different weekdays share is multiplied, and only that is taken from the weekday's weight. The file now gets the weights and the figures of `622ba7d2`.
  A first attempt still lowered the weekday's weight, and reached an AUC of only 0.78.
- **Cost.** A pattern of one weekday, or of a file of one day, gets no larger weight. On two files with a daily pattern, the log loss changed by about 0.1% at most.
- **Test.** `test_an_attack_on_one_day_is_no_daily_pattern`.

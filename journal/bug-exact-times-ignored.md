# A time column ignored `--exact-times` and Java's notation

Found by a model that tested the clients.

- **How it showed.** One time of `1.71e+09` in 40,000 made `evaluate --exact-times` learn 9,633 rows, and report an AUC of 0.43 instead of 0.80. In `ingest`, a payment at `1.7E9` held its partition for 579 days.
- **Cause.** Only timestamp fields knew which notations are exact. An event time was always widened to its rounding interval, and the label delay counts from the interval's end.
- **Fix.** `train`, `evaluate` and `ingest` expand an exact time before they parse it. If a time may really be rounded, and its interval is over a day, `evaluate` and the label join refuse it and name the option.
  A row's stored hash keeps the old reading, so that rows which an earlier release learned are still recognized.
- **Cost.** `evaluate` refuses files with such coarse times, whose results were wrong. `ingest` also takes a quoted `"1.7E9"` as exact.
- **Tests.** `test_a_backtest_reads_exact_times_and_refuses_coarse_ones`, and `MessageParserTest.TimeWithAnExponentIsExactOrRefusedIfItWouldBlockItsPartition`.

# `train` learned a newest-first export backward

**Found by** a model doing a fraud team's daily work. The model caught 38 of the next day's frauds instead of 126, and `train` exited with 0. `day-*.csv` in shell order did the same.

**Cause.** The time column only proved rows new. Nothing looked at their order.

**Fix.** With a time column, rows are [sent in time order](time-order.md), unless `--keep-order` or `--shuffle` is given.

**Cost.** A sort of unsorted files, and a wait at each change between interleaved files.

**Test.** `time_order_test.cc`, and `test_a_newest_first_file_gives_the_model_of_its_sorted_copy`. The property test draws each order.

# `train --keep-order` learned two batches in the opposite order

Found by a model testing the limits of `evaluate`. It is open.

- **How it showed.** A model without `[guards]` derived a limit of 150 frauds during the command, and the file had a run of 151. The exit status was 0, and the digest equalled that of the file with two batches swapped. No row was lost or repeated.
- **Cause.** The check before the first batch did not have the limit yet. A batch over the limit waits up to a second for the run to end, and the batch that was sent ahead ended it.
- **No fix was tried.** A batch of a file would have to wait for its predecessor in the coordinator's queue.
- **Test.** `test_train_keeps_the_order_at_a_limit_that_it_derives`, an expected failure.

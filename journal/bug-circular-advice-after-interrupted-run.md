# The advice was to finish a run that `train` refused to finish

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** After other files had supplied an interrupted run's rows, a window over it got no list of new lines.

**Cause.** The advice looked only at that run's producer.

**Fix.** It lists the new lines if row keys show that the model has the whole overlap.

**Test.** `InterruptedRunIsNotCompletedWithRowsOfAnotherFile`.

# An `only_if_first` batch was applied beside another batch of its producer

Also recorded as `only-if-first`. Found by a model testing the core, and by a model testing the clients.

**Symptom.** A plain batch and an `only_if_first` batch, pipelined for a new producer, both got 200, and the producer kept the plain batch's metadata.
Of two `only_if_first` batches, the second got 429 where the docs say 409.

**Cause.** The queue checked the applied batch table and other `only_if_first` batches, but not the batches of the same step.

**Fix.** An `only_if_first` batch shares no step with another batch of its producer. The later one waits, and the table then decides it. That replaces the reservation that gave the 429.

**Test.** `OnlyIfFirstBatchSharesNoStepWithItsProducersOthers` in `training/resent_batch_test.cc`. Both reproductions pass.

**Cost.** The later batch waits one step.

# The record of a step with very many segments exceeded etcd's value limit

Found by a model reading the code.

- **How it showed.** By calculation, at about 50,000 segments. It was not run on real processes.
- **Cause.** A step was limited in rows, and its record names each segment.
- **Fix.** A step has at most 32,768 batches.
- **Test.** `BatchQueueTest.RecordOfAStepWithASegmentForEachBatchFitsTheRegister`.
- **Cost.** A larger backlog of single rows takes more steps.

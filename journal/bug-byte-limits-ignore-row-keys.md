# A gateway's byte limits ignored row keys and anchors

Found by a model testing the gateway, as a lead from the code. It was not run on real processes.

- **How it showed.** In a unit test, one producer's batches held more than its 128 MiB in row keys or anchors, and none was refused.
- **Cause.** The request buffers, the batches in flight and a segment's size counted only the encoded rows. Keys add up to 32 bytes to a row, and anchors over 24 kB to a batch.
- **Fix.** All three use `TrainRequest::CountBytes`.
- **Tests.** `BatchForwarderTest.RowKeysAndAnchorsCountTowardTheByteLimit` and `IsolationTest.RowKeysCountTowardTheBufferLimit`.
- **Cost.** Such batches reach the limits sooner, and fewer of them share a segment. Throughput was not measured.

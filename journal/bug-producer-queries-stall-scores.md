# Queries of a producer with many ranges made scores late

**Found by** a model testing the gateway. With 4,096 ranges and 16 pipelined queries, over half of another connection's scores took over 50 ms.

**Cause.** The HTTP thread built a JSON object for each range.

**Fix.** The ranges are formatted directly: 0.07 ms of CPU instead of 3.8 ms. Queries still have no fair share, so enough connections can delay scores.

**Test.** `ProducerReplyCostsLessThanItsJsonValue`.

**Cost.** None.

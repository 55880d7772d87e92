# Clients that resent refused batches at once delayed other clients' scores

Found by a model tracing [a backlog's drain](backlog-drain.md), which has the measurements and the rejected options.

- **How it showed.** Beside connections that pipelined batches into a full backlog, up to 17% of a gateway's scores were late, and one second had a p50 of 86 ms.
- **Cause.** A batch is refused only after it has been read and parsed. The backlog bounded the accepted batches, and nothing bounded the refused ones.
- **Fix.** While a thread serves scores, `ResendLimiter` bounds the bytes of the batches that follow a 429 on their connection. TCP then holds the client back.
- **Tests.** `ResendLimiterTest` and `ResentBatchTest.BatchesAfterRefusedOnesAreSpacedAndApplied`.
- **Cost.** Beside scores, a resent batch of 100 rows can wait 3.5 ms for each one before it, and 1 s at most. So do the requests behind it on its connection.

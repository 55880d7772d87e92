# Pipelined batches got 504 without any fault

Found by a model that sent 5,000 small batches a second, with resends, to 400 machines: 36,000 got 504 in 30 s.

**Cause.** An acknowledgement behind a later version on its connection gets that version, unless [a rollback lies between the two](bug-pipelined-acknowledgement-after-rollback.md).
Each such acknowledgement asked the coordinator for its admin state. The coordinator holds 64 such queries and answers them with a commit, so the others timed out.

**Fix.** The gateway already has the answer, from whatever raised the connection's version:

| The version came from | The last rollback comes from |
|---|---|
| An acknowledgement | Its `Outcomes` message, which now names it. An older release may omit or ignore that field, so it needs no cluster version. |
| A score or a query | The gateway's newest record, whose `last_replacement_version` the last release also writes |

The query remains for the cases that these leave open: a rollback or a correction behind a score, the reply to an admin action, and a coordinator of the last release.
The record alone was not enough: resends are often answered by an empty step, which the coordinator does not announce to gateways.

**Tests.** `PipeliningTest.AcknowledgementBehindALaterOneNeedsNoAdminQuery` and `AcknowledgementBehindALaterScoreNeedsAnAdminQueryOnlyWithoutARecord` count the queries, and
`BatchQueueTest.AnswersNameTheLastRollbackOnlyFromACurrentTable` and `BatchForwarderTest.ReplyHasTheLastRollbackOfItsOutcomes` cover the field's path. They replace the expected failure, which needed up to two minutes of load.

**Cost.** Up to 11 bytes in each message of outcomes.

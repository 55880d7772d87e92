# Partly fixed: a backfill with many producer ids gets other producers' batches refused

[admission.md](admission.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** Beside a backfill of 40,000 rows a second under 200 ids, 43 of a live producer's 54 batches were refused as overloaded. Under one id, none of 79 was.
- **Cause.** `BatchQueue` gives each `producer_id` an equal share, and a client may use any number of ids.
- **Fix for ids that share connections.** A connection now has one share too, of the backlog and of the steps. `BatchQueueTest.ManyProducerIdsOnOneConnectionHaveOneShare` fails without that,
  and `OneProducerIdOnManyConnectionsHasOneShare` guards the old rule. The cost: a client that pipelines many producers' batches on one connection gets less in an overload.
- **Why no policy can fix the rest,** in which each id has a connection. The live producer sends 400 rows a second, and each id of the backfill 200. Swap the labels: 200 live partitions of a queue, each with its
  own id and connection as the [recipe](../docs/api.md#consuming-a-queue) prescribes, and one backfill at twice their rate. The cluster gets the same requests, and now the single id is the one to refuse.
  Shares by connection, address or common prefix fail on the same pair, and all producers have one token. Only a priority that an operator assigns could tell the cases apart, which is a new feature.
- **Effect.** A refused batch is not applied, and a client that resends it loses nothing.
- **Test.** `KnownIssueTest.BackfillWithManyProducerIdsGetsLiveBatchesRefused` in `tests/scoring/known_issues_test.cc` asserts the violation.

# A backlog with the usual country counted as an attack on one key

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

- **Found by** a model that tested the [exemption of attacks on one key](attacks-on-one-key.md), before its release.
- **Symptom.** After one batch of cross-border payments, 900 chargebacks of 180 terminals were learned because they had the usual country: 32 false declines became 4,780. So were those of one day of the month, after a shuffled history.
- **Cause.** One diverse batch made a field a key field for ever, and nothing checked the shared value itself.
- **Fix.** The value must be rare among the good rows that the gateway has seen, in a long history and in the latest rows, and the batch's own good rows must not share it.
- **Tests.** `test_backlog_with_the_usual_value_of_a_once_diverse_field_is_refused` and `KeyFieldTrackerTest.SharedValueMustBeRareAmongGoodRows`. Both cases of the report are refused.

| Rejected on paper | Why |
|---|---|
| Let the latest batch clear a key field | With a domestic and a foreign feed, the field is a key field half of the time. |
| Clear it for good | One merchant's settlement would end the exemption for terminals. |
| Counts in each parser thread | Large bodies go to threads that may have seen no other batch. |

**Cost.** An attack of over 60% of a batch is refused, which loses nothing, if its key has over a tenth of the gateway's good rows, or if the gateway has seen under 3 of those since its start.
The first version needed 48 from ordinary batches, and a tester showed that a restart then stopped an attack of 80%. Now the first 48 come from any batch (`NewGatewayJudgesAValueByTheGoodRowsOfItsOwnBatch`).
Trusting a value without any good row was rejected: a feed of chargebacks alone may have a gateway to itself.
Each ordinary batch takes a lock, and updates two counters for each categorical field of up to 48 rows. That time was not measured.

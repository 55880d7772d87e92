# The payment of a label without an id was learned as good

- **Found by** a model that read the manual, which described it as a limit.
- **Symptom.** With a dead-letter topic, `{"fraud": 1}` became a dead letter, its payment got the default label, and `ingest` exited with 0.
- **Cause.** Each word of an unreadable label counted as a possible id, but nothing showed that one of them was the id.
- **Fix.** A malformed label whose id cannot be read stops its partition, unless it is a heartbeat. The operator can send it again, and then skips it.
- **Test.** `test_row_of_a_label_without_any_id_is_not_learned_as_good`. As an expected failure it required exit status 0; it now requires the stop, and follows its advice.
  Two tests that expected dead letters for misspelled id keys now expect that stop, or use a readable id.

| Rejected on paper | Why |
|---|---|
| Make dead letters of all unlabelled rows of its window | One message would drop a week of good payments. |
| Stop only if the message has no other word | Real labels have a reason or a merchant's id, which would pass for the id. |

**Cost.** One such message, also a damaged heartbeat or a foreign one, holds training until an operator acts, and the skip rebuilds the label table. No row is lost meanwhile.

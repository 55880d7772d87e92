# A backlog with one batch for each key was learned whole

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

- **Found by** a model that tested the [exemption of attacks on one key](attacks-on-one-key.md), before its release.
- **Symptom.** 900 chargebacks, in 180 batches of one terminal each, raised the false declines from 47 to 4,923 of about 4,940. Without the exemption they were refused after 15 rows.
- **Cause.** The gateway judged each batch alone, so the key could change with every batch.
- **Fix.** `KeyFieldTracker` exempts 2 values of a field for each producer, and 8 in total, until 1,000 ordinary rows have followed. A batch with fewer than 10 frauds also needs an earlier batch with its value.
- **Tests.** `test_backlog_with_one_batch_for_each_terminal_is_refused` and `KeyFieldTrackerTest.OnlyFewKeysAreSharedUntilOrdinaryRowsFollow`.

One run each, from 47 false declines:

| Backlog | Rule | Learned rows | False declines |
|---|---|---|---|
| One batch of 5 for each terminal, two seeds | Only the limit of 2 values | 25 | 76 and 154 |
| | Both rules (chosen) | 15 | 55 and 68 |
| Sorted by terminal, with about 70 rows for each of the first ones, in batches of 5, 10 and 50 | Both rules | 135, 140 and 50 | 69, 70 and 52 |

The limit of 2 is needed too, or larger groups would pass. A limit of 1 was not built: one short burst would use it up before a real attack.

## Cost

- An attack that moves to a third key without ordinary batches between is refused, which loses nothing.
- An attack's first batch with fewer than 10 frauds adds to the surplus.
- The history is in each parser's memory, since one in the record needs the values in every submission. So a producer whose batches reach several parser threads or gateways has 2 values at each,
  and ordinary rows clear only the history of the parser that gets them. Neither case was measured.

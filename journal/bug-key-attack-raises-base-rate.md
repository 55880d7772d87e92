# The frauds of one terminal raised all scores

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

- **Found by** a model that measured the [exemption of attacks on one key](attacks-on-one-key.md), before its release.
- **Symptom.** 900 frauds of one terminal among 100 other rows raised the false declines from 47 to about 1,900 of 4,900. An attacked partition that catches up alone has the same rows.
- **Cause.** They raised the base rate from 1.3% to 9%, and the output bias is part of every score. Ordinary rows offset that through the other weights, but none came.
- **Fix.** Such a step leaves the output bias unchanged, and its record says so for replays and archives. All other parameters learn its rows at their full weight.
- **Tests.** `test_backlog_of_one_terminal_does_not_multiply_false_declines`, which was an expected failure, and `KeyAttackTest`.

## Options

The first guess was that the weights of the shared fields had risen, and that a backlog must therefore be told from an attack. Freezing the bias with `training set-rates` refuted that.

| Option | Outcome |
|---|---|
| Event times | On paper. A batch need not have any, and a partition that catches up has old times too. |
| Other producers' rows, or a bound on the exempt rows without them | The harm triples the false declines after 200 rows, so the bound must be lower. Every queue consumer with larger batches and every catch-up would be refused. Not built. |
| Delete the exemption | It would reopen [that bug](bug-keyed-wave-is-refused.md): the attacked partition stops when its labels matter most. |
| Keep the base rate in every step with a surplus | On paper. With one row in a step, no fraud would ever count. |
| Keep it once such an attack has a surplus of over 20 rows (chosen) | Nothing is refused. A wave within the feed limit still gives the parameters of a model without guards. |

False declines, one run each, with 90% frauds of one terminal:

| History, rows | Batch rows | Before the attack | After 1,000 rows: old, new | After 3,000 rows: old, new | The terminal's score after 3,000, new |
|---|---|---|---|---|---|
| 10,000 | 10 | 47 | 250, 95 | 304, 87 | 1.00 |
| 10,000 | 100 | 47 | 1,971, 106 | 3,105, 106 | 0.99 |
| 10,000 | 1,000 | 47 | 1,355, 63 | 4,291, 124 | 0.94 |
| 30,000 | 100 | 47 | 112, 65 | 372, 68 | 0.96 |
| 100,000 | 100 | 46 | 57, 55 | 114, 55 | 0.96 |

For comparison, a wave of 20% on that terminal reaches 123 after the shortest history, and one of 50% reaches 233. Those are unchanged.

## Cost

- It changes the arithmetic, so it needs cluster version 5. Until then the lower weights of version 4 apply to a model with a feed limit.
- The flag depends on the gateways' memory, so the rows alone no longer determine such a step. `verify` has only the rows, so no step with a batch of `bench` gets the flag.
  Nor does one of `train`: a tester showed that `evaluate` then differed from the cluster, and that the digest depended on the gateway. So such a burst in a file that `train` accepts still raises the base rate.
- Rows that are declared complete still count for the base rate.

# An unseen card got the score of a compromised one

A known limit, which a model reproduced.

- **How it showed.** After 100,000 payments of 10,000 cards, of which 2% were compromised, some unseen cards scored up to 0.9.
- **Cause.** Each value had one hashed input, so a collision passed on all of another card's effect.
- **Fix.** With `hashes`, a value's weight is split among several inputs. `draft` gives 3 to each field of 1,000 or more values. Models without the key keep their encoding and fingerprint.
- **Test.** `test_unseen_cards_do_not_inherit_the_scores_of_compromised_ones`.

These are 200,000 unseen cards, with 2 million connected inputs. The median compromised card scored 0.80 to 0.82 in each run.

| Hashes | Over 0.5 | Over 0.2 | Highest score | Log loss: all rows, second half |
|---|---|---|---|---|
| 1 | 18 | 22 | 0.91 | 0.0442, 0.0345 |
| 2 | 0 | 29 | 0.38 | 0.0449, 0.0346 |
| 3 | 0 | 0 | 0.09 | 0.0456, 0.0347 |
| 4 | 0 | 0 | 0.04 | 0.0461, 0.0350 |

Two more seeds gave the same highest scores for 3, and up to 0.05 for 4. Two hashes were the first guess, but double the collisions and only halve each. A collision still passes on a part of the effect:
in the test, whose model has no other field and scores unseen cards at 0.016, the highest score is 0.30. Over 760,000 ids, 16 million inputs hold only 2 hashes, and over 1.1 million only 1.

## Accuracy and cost

One run each on one server, without the feed limit, and with all changes to `draft` since `622ba7d2`. The public tables of `docs/accuracy.md` and generated 6 were not run.

| Table | Second-half loss of `622ba7d2` | New | Million neurons |
|---|---|---|---|
| generated 3 | 0.1921 | 0.1922 | 1.1, unchanged |
| generated 400 | 0.2332 | 0.2322 | 3.0 to 4.8 |
| generated 100 | 0.1244 | 0.1243 | 4.0 to 6.2 |
| generated 20 | 0.2393 | 0.2392 | 4.0, unchanged |
| The audited sales, three seeds of the network | 0.0874 to 0.0902 | 0.0843 to 0.0868 | 1.3 to 4.0 |
| The handbook's first 700,000 payments | 0.0115 | 0.0112 | 3.0 to 4.0 |

With three times the inputs, a small model had three times the partial collisions, and failed the test of tenfold growth: 51 of 2,000 new cards scored over twice the median, where 30 may.
So a small model has up to nine times the connected inputs, within the same limit of 2 million, and a large one three times. Each row has two more inputs for each id field.

On the handbook's first 200,000 payments, which have two id fields, `evaluate` took 4.2 to 4.4 s of CPU time with the new draft, in three runs on a busy machine. With the old draft it took
2.6 to 3.0 s, and 2.8 to 3.2 s in `622ba7d2`. `draft` itself took 1.7 to 2.3 s for 700,000 payments in both.

# A draft of 2,500 cards needed 2.5 GB

- **Found by** a model that tested [three hashes for each id](bug-unseen-card-inherits-score.md), which caused it.
- **Cause.** A small model had 900 connected inputs for each id, so that few new ids collide even if a tenth of all ids are compromised.
- **Fix.** It has 300 with up to 3.3% fraud, 600 with up to 6.7%, and otherwise 900. Those cards get 700,000 instead of 2 million; 622ba7d2 gave them 200,000.
- **Test.** `test_draft_of_few_cards_has_under_a_million_connected_inputs`. The tests of collisions are unchanged.

## A failed attempt

Linear inputs are cheap, so two of the three hashes became linear. One run each:

| Hashes | Inputs for each id | New cards over twice the median after tenfold growth | Server's memory | Highest of 50,000 unseen cards |
|---|---|---|---|---|
| 3 connected | 667 | 1.1% | 796 MB | 0.08 |
| 1 connected, 2 linear | 100 | 1.0% | 251 MB | Not run |
| The same, with 3 million linear inputs | 200 | 0.5% | 414 MB | 0.83 |

A connected input learns much faster than a linear one, so it took nearly all of a card's effect, and a collision passed that on again.

# One bank's chargebacks raised the scores of all other banks

- **Found by** a model that tested [the repairs](bug-key-attack-raises-base-rate.md) of the [exemption of attacks on one key](attacks-on-one-key.md), before its release.
- **Symptom.** 900 chargebacks of 180 terminals shared one of 100 issuers, and were learned. The false declines of the other issuers rose from 49 to 4,074 of 4,940, although the base rate was kept.
- **Cause.** The repair was measured only on a model whose attacked field has a large weight, so that the key's own input soon took the error. Otherwise every other input of those rows learns it.
- **Fix.** The exemption is deleted, with the gateways' key histories, the record's key fields and the flag that kept the base rate. Commit 72a34076 has all of them.
- **Tests.** `test_backlog_of_one_terminal_does_not_multiply_false_declines`, `test_backlog_with_the_usual_value_of_a_once_diverse_field_is_refused` and the report's own.

## Why not another repair

A real attack on one key and a backlog of one key have the same rows, and do the same harm if no other rows come between them. So no evidence in the rows can admit only the harmless one.
Testers found four wrong answers in this exemption, and its repairs caused four new refusals and a difference between `train` and `evaluate`.

| Option | Outcome |
|---|---|
| Keep the base rate | Built. 106 instead of 1,971 false declines for a terminal, but 4,074 for an issuer. |
| Require a rare value | Built. An issuer is rare. |
| Refuse if the frauds have many values of another key field | On paper: an attack on a terminal has many cards. |
| Exempt only a field with a dominant weight | On paper: few fields of a real model have one, and the threshold would rest on two measurements. |
| Bound the exempt rows without ordinary ones between | On paper: the harm starts within 200 rows, which one batch of a consumer exceeds. |

**Cost.** [An attacked partition is refused again](bug-keyed-wave-is-refused.md) if it has its own consumer or catches up alone, and so is an attack whose amounts make it most of the weight. That loses no row, and fires an alert.
Those tests are expected failures now. One `ingest` process with all partitions still learns the attack.

# With amounts as weights, an attack on one terminal was refused

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

- **Found by** a model that tested the [exemption of attacks on one key](attacks-on-one-key.md).
- **Symptom.** An attack of 30% to 45% of the rows, with large amounts, got 409. One of 80% passed.
- **Cause.** The feed limit judges shares by weight, and the exemption required most rows by count.
- **Fix.** Most of the weight suffices. Then 75% of the frauds must share the value, since the batch's many ordinary rows bring frauds of their own.
- **Test.** `test_attack_on_one_key_with_amounts_as_weights_is_learned`.
- **Cost.** With class weights, a batch whose frauds are most of its weight no longer counts among the ordinary rows after which a new key is exempt.

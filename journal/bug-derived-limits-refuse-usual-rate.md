# After a large attack, derived limits refused the usual rate

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** A model without `[guards]` had one fraud in 8,000 rows. After 4,200 frauds of an attack, it refused its usual traffic.
- **Cause.** The attack raised the base rate, from which the limit is derived. The longest run would have covered that, but it was not tracked before the 100th fraud, and the attack's frauds made it decay.
- **Fix.** It is tracked without a limit too, and decays with good rows. The derived limit on runs is at least 4 times as long.
- **Cost.** Each record of a model without limits has about 20 more bytes.
- **Test.** `test_derived_limits_admit_the_usual_rate_after_an_attack`.

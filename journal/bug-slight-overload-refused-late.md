# A slight overload made scores late instead of refused

[overload.md](overload.md#limits) admitted it, and a model reviewing the journal showed it in simulation.

- **How it showed.** The load rises from 0.9 to 1.25 times the capacity. In the next 3 s, 70% of the added scores took 100 ms or more, and none was refused.
  With a rule for a queue that has grown for 1.5 s, 9% to 22% still did.
- **Cause.** The capacity is taken to be 1.3 times the throughput until answers have been late for seconds, because a stall or a failover must refuse nothing.
- **Fix.** Those lower the throughput, and a higher load does not. So a queue that has doubled steadily for 100 ms or more, at no lower throughput, sets the capacity once answers are late.
- **Test.** `SlightOverloadTest.ExcessIsRefusedInsteadOfSlow`, which also passes with seeds 90,001 to 90,030. Replayed, 36 traces of real gateways under repeated stalls started no overload.
- **Cost.** The throughput's average lags at the start of a load, so the rule can misfire there. In `NoisyNetworkTest`'s first 2 s, over 100 seeds, the refused share of a passing load rose
  from 0.83%, 2.79% and 6.85% to 0.95%, 3.05% and 6.87%. It was not measured on many machines.
- **Limits.** If capacity is lost at a constant load, scores are still late for about 3 s. Until then, that looks like a failover.

| Failed attempt | Result |
|---|---|
| No test for doubling | Small random rises of a long queue got a passing load refused in 13 of 910 cases. |
| A growth may span a stall | A stall 80 ms after the start of a load got scores refused in 5 of 10 seeds. |
| Every growth counts as saturation for 5 s | A misfire at the start of a noisy load lasted, and 1.2% of that load was refused. |
| None does | 2 of 60 cases of a 5% overload failed. |

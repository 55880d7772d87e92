# The `overflow` trainer mode had commit gaps over 1 s without a fault

[many-machines.md](many-machines.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it showed.** With 4 partitions of 6 replicas under heavy training, 6 of 16 seeds had a gap over 1 s within 8 s, up to 1,284 ms. The default mode's longest was 822 ms.
- **Cause.** Nothing committed during those slow steps. They were probably slow because scorers compute training passes behind their scores; this was not confirmed.
- **Fix.** Since d4fcd80, an empty step commits during any slow step. None of 64 seeds then had such a gap. It was not run again on real machines.
- **Test.** `SharedServersTest.CommitsEverySecondUnderHeavyTraining` in `tests/simulation/known_issues_test.cc`. Four of its eight seeds had such a gap before. Since the mode was [deleted](fast-trainers.md), every server both scores and trains in it.

# Drafted limits ignored the rows' weights

- **Found by** a model that tested the clients of 622ba7d2.
- **Symptom.** A model that was drafted from a sample with 1% of the good rows, each with the weight 100, refused the full traffic as a run of one label. Class weights made the good rows the rarer label.
- **Cause.** The limit on runs used only row counts, and the choice of the rarer label only weights.
- **Fix.** The limit is the higher of both ratios. Positive rows are the rarer label unless they have both the most rows and the most weight.
- **Cost.** If later traffic is sampled like the file, its limit on good rows is higher than it needs to be.
- **Tests.** `LimitsOfAWeightedSampleAdmitTheTrafficThatItStandsFor` and `ClassWeightsDoNotChangeTheRarerLabel`.

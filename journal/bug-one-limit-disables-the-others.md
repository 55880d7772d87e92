# One stated limit disabled the derivation of the others

- **Found by** two models that tested upgrades.
- **Symptom.** After `guards set --max-positive-run 300` and a resize, both before the 100th fraud, a backlog was learned for ever. After the 100th fraud but before the finalization, the same steps made cluster version 4 lower the weight of 117 rows.
  An early `guards set` of one run limit, or of `--feed-interval-rows`, also left its partner at 0 without any resize.
- **Cause.** Only a model without any limit derived them, so an export had to state the derived values, which an early one did not have. A record had one flag for each pair of limits.
- **Fix.** Each limit is derived unless the file or an action names it, and a 0 lifts it. An export writes no derived value, and keeps the labels that were counted so far.
- **Tests.** `test_feed_limit_is_derived_after_an_early_run_limit_and_a_resize`, which was an expected failure; `EachLimitStaysDerivedOrSetInAnEarlyExport`, `EarlyExportKeepsTheCountedLabels` and `LiftedLimitSurvivesAnExportAndKeepsTheFingerprint`.
  `ModelWithoutLimitsGetsThemOncePositiveRowsAreKnownToBeRare` required a stated limit in the export. It now requires that the exported model has that limit, and lowers no weight.
- **Bugs of the fix,** found by two models. With derived run limits and a lifted feed limit, an export omitted the present and the longest run (`ExportKeepsTheRunWithoutAFeedLimit`).
  `up --model` compared only fingerprints, and so ignored a 0 that was added to the file (`test_up_refuses_a_model_file_that_lifts_another_limit`).
  Refusing that also refused the unchanged file of a cluster that `622ba7d2` had resized, so after a resize it is a warning.
- **Cost.** A hand-written file with only some limits now gets the others, and so does an export in which `622ba7d2` omitted a lifted run limit. The rules of the limits are unchanged.

| Rejected on paper | Why |
|---|---|
| A key that lists the derived limits | It was first assumed to be necessary. `622ba7d2` refuses unknown keys, so a resize before the finalization would lose either the limit or the way back. |
| Default values in an early export | The negative run depends on the rate, and a stated feed limit lowers weights in cluster version 4. |
| The zeros in the fingerprint | Nodes of two releases would compute different ones for a stored file. |

`guards set --feed-burst-rows` also stored the derived interval, which then no longer followed the rate. It now does so only for the weights of cluster version 4 (`IntervalFollowsTheRateAfterTheBurstRowsAreSet`).

## A resize before the finalization

- **Found by** a model that tested upgrades. A model without `base_rate_bias` had no limits after such a resize until 100 more frauds, and learned a backlog of 900 chargebacks.
- **Cause.** An export of cluster version 4 dropped the counted labels, because `622ba7d2` refuses their keys.
- **Fix.** The counts and the longest run are a comment of `model.toml`, which is in neither the fingerprint nor the checksum (`model/label_history.h`). Without that run, the limit on good rows would have tightened.
- **Tests.** `ExportOfClusterVersion4KeepsTheCountedLabels`, which was an expected failure, and `MalformedLabelHistoryIsRefused`. The finder's script now has `feed_burst_rows` 20 before and after, and its backlog is refused.
  `622ba7d2` then started the resized cluster with the same digest, trained it and exported it. Its steps drop the counts, so they start again after the next upgrade.
- **Cost.** A comment has a meaning, so a program that rewrites the TOML loses the counts, and no checksum covers them.

| Rejected on paper | Why |
|---|---|
| Refusing the resize until `finalize-upgrade` | It is documented use, and the remedy would close the way back. |
| Stating the derived limits | That was the earlier design. It lowered weights, and the limits no longer followed the rate. |
| `feed_interval_rows` alone, which `622ba7d2` reads | It cannot be told from an admin's value, and would stay fixed. |
| A field of the applied batch table | It keeps the checksum, but needs a new message field and a path from that table to the first record. |

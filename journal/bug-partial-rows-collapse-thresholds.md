# With version 1 of the defaults, partial rows made complete rows get 413

- **How it showed.** Under stress, training on rows with 1 of 48 fields lowered the thresholds until every complete row exceeded the work limit.
- **Cause.** Without `weighted_regulation`, every row counted as complete.
- **Why it stayed open.** Thresholds are parameters, so another rule changes the versions that logs and archives must replay to. The first idea was an admin action that switches
  the setting, which needs a record type and leaves the default wrong.
- **Fix.** Each record already names its arithmetic version. Version 3 weighs rows whatever the setting is, and the key now selects only the rule of stored steps.
  `verify` takes the version of each step from the history that holds its batches, so histories from before and after an upgrade can be checked together.
- **Cost.** The rule needs `inputs_per_row`, which an old model may never have set. If its rows have under half of that, its thresholds no longer fall, so its layers can
  stay below their target. That costs capacity and refuses nothing, and the changelog has the step.
- **Tests.** `tests/system/test_unweighted_regulation.py`, with a cluster, an archive and a history that `e6a0ecc` wrote with partial rows.

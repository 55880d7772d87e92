# Open: with version 1 of the defaults, partial rows make complete rows get 413

A model testing under stress showed this known issue on real processes.

- **How it shows.** Training on rows with 1 of 48 fields lowers the thresholds until every complete row exceeds the work limit. Requests are refused; no score is wrong, and no batch is lost.
- **Cause.** Without `weighted_regulation`, every row counts as complete.
- **Why it is open.** Thresholds are parameters, so any other rule changes the versions that a stored model's logs and archives must replay to. Switching a running cluster needs
  a new admin action, and an `inputs_per_row` that only the operator knows. No code was tried. New models are not affected, and
  [docs/model.md](../docs/model.md#activity-regulation) has the tested repair through an export.
- **Test.** `tests/system/test_unweighted_regulation.py` is a strict expected failure.

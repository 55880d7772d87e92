# A changed `output_bias_rate` reached only part of a step

Also `frozen-bias-stops-learning`. Found by a model testing the admin actions, and by a model reviewing the code.

**How it showed.** After `set-rates --output-bias-rate 0` on a model with under 64 rows, every output error stayed multiplied
by 2^-12, so acknowledged batches taught almost nothing. A change from 0 skipped the warm-up. In both cases a cluster from an
export computed other versions, and the archive could not replay from a later snapshot. `verify` passed.

**Cause.** `OutputErrorRule` depends on whether the rate is 0. Routers and the reference built it from the initial model, while the
coordinator updated the bias with the current rate. No other code reads a rate from the initial model, except
`PredictSquareSum`, which only compresses deltas and uses the same value on both sides.

**Fix.** A training request carries the step's `output_bias_rate`, and the reference builds the rule from the step's settings.
That is arithmetic version 2. Recovery and the archive replay a record of version 1 with the old rule, and `verify` does so for
histories of formats 1 and 2.

An old archive does not always have the cluster's initial rate: its snapshots have the rate of their own version, and its manifest has a
model only for a generated network. Only "0 or not" matters, so a replay tries the snapshot's case and then the other, and the
committed digest decides. Versions that `d6211c7` could not reproduce from its own archive now replay.

Making the warm-up independent of the rate was not an option: it changes every stored model whose file has a rate of 0.

**Tests.** `tests/promises/test_rate_changes.py` changes each rate to and from 0, and compares the cluster with the Python model,
then the archive, a recovery from the log, and a cluster from an export. It also replays two clusters and archives of `d6211c7`.
All four cases fail on `d6211c7`.

**Cost.** About 8 bytes in each training request after a change of the rates. A replay of old steps may run twice. `d6211c7` refuses
the new records and histories. A model that was trained with the defect keeps what it learned.

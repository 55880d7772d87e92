# `calibrate` treats every bias as 0

A model testing the operator's tools found it.

- **How it showed.** With a bias of -1 and a target of 64 active neurons, it left 1.8 active.
- **Cause.** It shared the generator's calibration, which has no biases and ignores `max_active`.
- **Fix.** A stored network is calibrated with both. The generator's result is unchanged, because stored models depend on it.
- **Test.** `test_calibrated_threshold_follows_the_bias` in `tests/system/test_imported_layers.py` failed before the fix. No test covers `max_active` here. The script passes, with 54 active neurons.
- **Cost.** One lookup for each neuron that the sample reaches.

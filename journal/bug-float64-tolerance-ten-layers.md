# The bound of 1e-5 against float64 was false

Also `float64-bound-fails-at-ten-layers` and `float64-tolerance-deep`. Found by a model testing the documented caveats, and by a model testing limits.

**This is a corrected claim, not a fix.** Scores equal the single-machine reference bit for bit, before and after.

**How it showed.** The docs promised 1e-5 against a float64 evaluation up to 10 layers. Valid generated networks of 10 layers gave 1.6e-5 to 1.2e-4, and one of 20 layers 0.02.

**Cause.** Each activation is rounded to float32, and later layers multiply that error by their weights. The figure had been measured on one family of networks.

**No fixed bound exists.** Take a chain of four hidden neurons. The first has the activation 0.5 + 2^-13 + 2^-14 + 2^-26, and loses the last term. Each later one has the weight 128 and a
bias that returns the rounded value to 0.5. The error grows to 2^-19, 2^-12 and 2^-5, and the score is off by 0.007. A fifth neuron takes the error to the activation's whole range.
Float64 activations would only need more layers for the same, since each layer gains 7 bits, and they would change every stored model's scores.

**What holds.** Clamping never increases an error. So, where `max_active` does not bind, a neuron's error is at most the sum of its sources' errors times the magnitudes of their weights,
plus its own rounding. docs/benchmark.md now states that, and calls its table a measurement.

The three scripts compare with the withdrawn figure, so they still fail.

**Test.** `test_float64_error.py` serves that chain, and asserts both the float32 score and its distance from float64. The distance is now a limit of the fault model.

**Cost.** None.

# The Python client sent `numpy.ma.masked` as 0

**Found by** a model testing the clients. A masked element was encoded as 0.

**Cause.** `item()` ignores the mask.

**Fix.** A masked scalar is a missing value.

**Test.** `test_masked_values_are_missing`.

**Cost.** A masked label or raw input is now an error, like `None`.

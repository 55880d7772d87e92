# An invalid file of raw inputs was partly applied

**Found by** a model testing the clients. An index out of range on line 2,550 left 2,600 rows applied, and `score` omitted 49
valid rows.

**Cause.** The reader only checked that the arrays held numbers.

**Fix.** Each raw row passes the gateway's own parser when it is read.

**Test.** `test_raw_inputs_are_validated_before_they_are_sent` in `tests/system/test_file_input.py` fails with d6211c7.

**Cost.** Raw rows are parsed once more on the client. That was not timed.

# A table was learned again after its floats were saved differently

**Found by** a model testing the clients. This covers `float32-table-trains-twice` and `resaved-floats-train-twice`. A
float32 frame differed between CSV and JSON Lines in about 1 value of 13,000, and a float64 column after a round trip through
15 digits. One value made the whole file new.

**Cause.** Numbers were rounded to 10 decimal digits before hashing, and a last digit can cross that boundary.

**Fix.** A number that is no integer is then rounded to float32, which has far fewer boundaries. A tie at the 11th digit
depends on the writer's type, so a part stores a hash for either reading. Any remaining mismatch now meets the anchors, and
is refused.

**Test.** `test_a_table_is_the_same_in_each_format_of_pandas` in `tests/system/test_train_once.py` fails with d6211c7.
`TrainIdentityTest.TableIsTheSameWithFifteenSignificantDigits` in `tests/tools/client/` fails without the fix.

**Limit.** A part's id uses one reading only. If the tie is in its first row and the table was read back as float64, the copy
is refused and not skipped.

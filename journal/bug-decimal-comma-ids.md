# With `--decimal-comma`, the id `1007,0` was not `1007`

**Found by** a model testing the public interfaces. They scored 0.852 and 0.063.

**Cause.** Only numeric cells were converted.

**Fix.** A categorical cell that is a number with a decimal comma gets a point, if its field has a canonical form. The search
for files of earlier releases restores the comma.

**Test.** `test_an_id_with_a_decimal_comma_is_the_same_category` in `tests/system/test_file_input.py` fails with d6211c7.

**Cost.** A model that learned `1007,0` from d6211c7 no longer gets that category from such a file.

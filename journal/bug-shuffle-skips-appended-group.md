# `--shuffle` learned an appended block of fraud in one run

**Found by** a model testing the clients. Ordinary rows then scored 0.959.

**Cause.** The option disabled the order check, but permutes only the new rows.

**Fix.** New rows are refused if they have a group of one label, and over twice the file's share of it. A check of the
permuted order was not used: a few rows of the other label would end its runs and leave the bias.

**Test.** `test_an_appended_group_of_one_label_is_refused_despite_shuffle` in `tests/system/test_train_once.py` fails with
d6211c7.

# The advice for padded verbatim values changed other columns

**Found by** a model testing the clients. After the advised `to_dict("records")`, dates and verbatim booleans scored differently.

**Cause.** Dicts do not get the conversion of a frame's columns to the text of `to_csv`.

**Fix.** The error advises `astype("string").to_dict("records")`, and `reset_index()` for a field in the index.

**Test.** `test_advice_for_padded_texts_keeps_other_columns`.

**Cost.** None.

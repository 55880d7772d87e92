# A missing value changed the verbatim category of a frame's other rows

**Found by** a model testing the clients. The code 7 scored 0.246 instead of 0.998 if another row of its frame had no code.

**Cause.** pandas converts such a column to floats, and the client [sends the text of `to_csv`](bug-python-verbatim-frame-differs.md), which is `7.0`.

**Fix.** The client refuses a verbatim column that has only integral floats and missing values, and names the conversion for each meaning.

**Test.** `test_integers_with_a_missing_value_are_refused_in_a_verbatim_field`.

**Cost.** Real floats such as `[2.0, None]` need a conversion too. A slice of such a column without the missing value equals a column of real floats, so it is sent as `7.0`.

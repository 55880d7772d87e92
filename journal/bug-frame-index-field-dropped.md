# The Python client dropped a field that was the frame's index

Also recorded as `index-name-case-dropped`, which a second model found in the first fix.

Found by a model testing the clients.

**Symptom.** After `frame.set_index("terminal")`, rows scored about 0.01, where the frame's `to_csv` file scored 0.998. Training lost the field too.

**Cause.** The conversion read only the columns.

**Fix.** An index level counts as a column if the model has a field of its name. The first fix still dropped `Card` for the field `card`; such a name is now sent, and refused like a column.
Other names, such as a transaction id, are ignored as before.

**Test.** `system/test_python_frames.py` fails with the released client. The reproduction passes.

**Cost.** The first frame with a named index makes the client fetch the model.

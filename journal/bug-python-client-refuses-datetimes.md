# The Python client refused every date and time type

Found by a model testing the public interfaces.

**Symptom.** A `datetime`, `date`, `numpy.datetime64` or datetime column raised `TypeError`, although `train` accepts the frame's `to_csv` file.

**Cause.** The conversion had no case for them.

**Fix.** A value is sent as its `str`, and a column as the text that `to_csv` writes. So a column in which every time is midnight holds dates, as in the file.

**Test.** `system/test_python_frames.py` fails with the released client. The reproduction passes. An existing test expected the `TypeError` for a `Timestamp`, and now expects it for a `Timedelta`.

**Cost.** None.

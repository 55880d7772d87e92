# Sorting a file that had grown learned its appended rows twice

Found by a model testing the fixes of `train`.

**How it showed.** 500 rows in time order were trained, and then 500 appended ones out of order. After the file was sorted, `train` applied those 500 again and exited with 0.

**Cause.** The anchors that ignore order were stored for the whole file, but queried only for the rows after the recognized parts.

**Fix.** An appended part also stores them for its own rows, and a search also queries the sum of the whole file. Querying the whole file's lowest rows was rejected:
they also match a file that shares only the recognized parts, so new rows would be refused.

Several parts that were sorted together with new rows [were still missed](bug-sorted-grown-file-with-one-new-row.md).

**Test.** `test_a_grown_file_whose_appended_rows_are_sorted_is_refused` fails without the fix.

**Cost.** Up to two more producers for each append.

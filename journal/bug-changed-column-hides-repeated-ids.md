# Open: a changed column hides repeated ids from `train`

Found by a model testing the file commands.

- **How it shows.** A second export shares 100 of its 600 rows with the first, in another order and with another export date. Those rows are learned twice, with exit code 0.
- **Cause.** A row's identifying key covers every column but the label. Equal fields alone count only for three quarters of a file, or in runs of 8 rows.
- **Why it is open.** No fix was tried. A key for each column that distinguishes the rows would find them, but columns such as row numbers would then get new events refused.
- **Test.** `test_a_sorted_window_with_another_export_date_is_learned_once` is a strict expected failure.

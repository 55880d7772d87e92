# The advice for an edited file lists rows that `69dee94` trained

**Found by** a model testing the clients. `69dee94` trained a file, this release trained appended rows, and then an early label was corrected. Following the
refusal's advice applied 2,300 rows for 1,300 events.

**Cause.** That release stored no hash that survives the edit, and the advice calls rows without a stored key new.

**Fix.** A part that follows rows of an earlier release stores an anchor that says so. If a file overlaps such a part, its unknown rows up to the end of the overlap are listed as
uncertain. If the order differs, all unknown rows are.

**Failed attempt.** The uncertain rows first ended where the overlap begins. A window reaches 7 rows back into the earlier part, and those were still called new.

**Test.** `test_the_advice_for_an_edited_file_does_not_call_the_first_run_new` was an expected failure. It now also covers a sorted copy and a sliding window.

**Cost.** One more producer for each run of such a file. An overlap of under 8 rows with it gets no exact lines.

# The advice for an edited file lists rows that `69dee94` trained

**Found by** a model testing the clients. `69dee94` trained a file, this release trained appended rows, and then an early label was corrected. Following the
refusal's advice applied 2,300 rows for 1,300 events.

**Cause.** That release stored no hash that survives the edit, and the advice calls rows without a stored key new.

**Open.** No fix has been tried. The expected failure is `test_the_advice_for_an_edited_file_does_not_call_the_first_run_new`.

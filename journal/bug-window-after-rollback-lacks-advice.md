# The refusal of a window after a rollback lists no lines to train

**Found by** a model testing the clients. A window had 500 learned, 1,000 undone and 500 new rows. The only advice was a new `--producer-id`, which learns 500 rows twice.

**Cause.** In `CheckOverlaps`, the explanation of the undone rows replaces the list of lines.

**Open.** No fix has been tried. The expected failure is `test_the_advice_for_a_window_after_a_rollback_learns_each_row_once`.

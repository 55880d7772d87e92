# A row that was cut off within its id is learned twice

**Found by** a model testing the clients. A half-written last line ended within an id column. It was applied, and the advice for the next window called the complete row new.

**Cause.** A last line without a line feed is refused only if it ends in a field, but the row's key covers the other columns too.

**Open.** No fix has been tried. The expected failure is `test_a_row_with_a_truncated_id_is_learned_once`.

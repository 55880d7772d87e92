# A row that was cut off within its id is learned twice

**Found by** a model testing the clients. A half-written last line ended within an id column. It was applied, and the advice for the next window called the complete row new.

**Cause.** A last line without a line feed is refused only if it ends in a field, but the row's key covers the other columns too.

**Fix.** The refusal covers every column but the label. The separate part for such a row is gone, and so is its exemption from the comparison of other columns.

**Test.** `test_a_row_with_a_truncated_id_is_learned_once` was an expected failure. `train_property_test.cc` now follows the advice to append a line feed.

**Cost.** A complete file that ends in such a column needs a line feed too.

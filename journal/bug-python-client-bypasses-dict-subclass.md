# The Python client ignored the `items` of a dict subclass

**Found by** a model testing the clients. A subclass that converts cents sent 2.5 as a single row, and 250 in a list.

**Cause.** `copy_row` called `dict(row)`, which reads a subclass's storage directly. The releases had no such copy.

**Fix.** It copies `row.items()`.

**Test.** `test_rows_of_a_dict_subclass_are_read_through_its_items`.

**Cost.** A tuple for each value. It was not measured.

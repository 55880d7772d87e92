# The Python client could not claim an empty range on raw inputs

**Found by** a model that tested the clients. `train_batch` without rows got `invalid_argument`.

**Cause.** It sent `"transactions": []`.

**Fix.** It sends no member for no rows.

**Cost.** None.

**Tests.** `test_python_client_claims_an_empty_range_on_raw_inputs`.

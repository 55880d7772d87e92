# A proxy's 413 blocked a Python producer, and its 408 was not retried

**Found by** a model testing the clients. After nginx refused an oversized batch, the `Producer` refused every smaller one.

**Cause.** Both error pages had the code `internal`.

**Fix.** They have the codes of a gateway's 413 and 408.

**Test.** `test_producer_accepts_a_smaller_batch_after_413_of_a_proxy`, `test_408_of_a_proxy_is_retried`.

**Cost.** None.

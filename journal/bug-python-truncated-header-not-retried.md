# The Python client did not retry a truncated response header

**Found by** a model testing the clients. A connection that closed within the header raised `internal`, or a false `cluster_changed`.

**Cause.** `http.client` takes EOF for the end of the header.

**Fix.** A response with neither a length nor a body is a connection failure, before any header is used.

**Test.** `test_response_that_is_truncated_at_any_offset_is_retried`.

**Cost.** None.

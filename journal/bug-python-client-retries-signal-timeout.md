# The Python client retried after a signal handler's `TimeoutError`

Suspected by a model reading the code, and confirmed against a silent listener.

**How it showed.** A program that limits a call with `signal.alarm` got `unavailable`, or the client went on past that limit.

**Cause.** `TimeoutError` is an `OSError`, and sockets raise it too.

**Fix.** One without an `errno` that arrives before the socket's timeout can have passed is the caller's, and propagates. One that arrives later in a slow request is still taken for the socket's.

**Test.** `test_python_client_passes_on_the_timeout_error_of_a_signal_handler` fails without the fix.

**Cost.** None known.

# The Python client retried after a signal handler's `TimeoutError`

Suspected by a model reading the code, and confirmed against a silent listener.

**How it showed.** A program that limits a call with `signal.alarm` got `unavailable`, or the client went on past that limit.

**Cause.** `TimeoutError` is an `OSError`, and sockets raise it too.

**Fix.** One without an `errno` that arrives before the socket's timeout can have passed is the caller's, and propagates. One that arrives later in a slow request is still taken for the socket's.

**Test.** `test_python_client_passes_on_the_timeout_error_of_a_signal_handler` fails without the fix.

**Open.** A model testing the fix found that `socket.create_connection` catches the error while it tries a name's addresses (`alarm-ignored-during-connect`).
It also waits a whole timeout for each silent one. The client needs a loop of its own, which was not tried.
`test_python_client_passes_on_a_timeout_error_between_two_addresses` is an expected failure.

**Cost.** None known.

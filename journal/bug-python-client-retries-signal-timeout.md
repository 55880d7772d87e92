# The Python client retried after a signal handler's `TimeoutError`

Suspected by a model reading the code, and confirmed against a silent listener.

**How it showed.** A program that limits a call with `signal.alarm` got `unavailable`, or the client went on past that limit.

**Cause.** `TimeoutError` is an `OSError`, and sockets raise it too.

**Fix.** One without an `errno` that arrives before the socket's timeout can have passed is the caller's, and propagates. One that arrives later in a slow request is still taken for the socket's.

**Test.** `test_python_client_passes_on_the_timeout_error_of_a_signal_handler` fails without the fix.

**Several addresses.** A model testing the fix found that `socket.create_connection` catches the error while it tries a name's addresses,
and waits a whole timeout for each silent one. The client now has its own loop, which starts an attempt every 250 ms.
`test_python_client_passes_on_a_timeout_error_between_two_addresses` and `test_python_client_skips_addresses_that_drop_packets_or_refuse` fail without it.

**Cost.** None known.

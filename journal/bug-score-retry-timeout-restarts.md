# `score` retried for longer than `--retry-seconds`

Suspected by a model testing the file commands.

**How it showed.** Each split of a failing request started the retry timeout again, up to four times in a row.

**Cause.** The deadline was local to the wait for one request, and a split cancels that request.

**Fix.** The next request inherits the deadline of a cancelled one.

**Test.** `BlockingClientTest.CancellingDoesNotRestartTheRetryTimeout` fails without the fix.

**Cost.** A short `--retry-seconds` can now end before the requests are small enough.

# One lost reset let an abandoned rollback commit

Found by a model testing the fix of `interrupted-rollback-commits-late`.

**How it showed.** A client without `seen_version` sent a rollback during a packet outage, and closed. Its kernel delivered the request 26 s later, its
reset was lost, and the rollback undid 20 acknowledged batches.

**Cause.** The gateway took 300 ms without a reset as proof that the client still waited.

**Fix.** It now needs positive evidence. It sends the first byte of the response, and starts the action only when TCP has acknowledged that, which a closed socket
never does. Refusing half-closed connections would have broken clients that end their output, and missed a lost FIN.

**Test.** `test_action_waits_until_its_client_answers` in `tests/system/test_admin_requests.py` fails without the fix.

**Cost.** Such an action starts only once the earlier responses of its connection are written.

The mechanism and its test were deleted when [`seen_version` became required](bug-interrupted-rollback-commits-late.md#the-key-is-required).

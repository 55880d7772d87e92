# The test harness failed on a connection that closed in its TLS handshake

**Found by** a full CI run, once, in `test_accepted_loss_of_every_directory_gives_a_new_cluster_id`.

**Cause.** A gateway restarts when lost commits are accepted, and closes its connections. `wait_until` counts a connection error as false, but Python reports a close
after the ClientHello was read as `SSLZeroReturnError`, which it did not list. [Paced handshakes](bug-connection-burst-stops-scores.md) probably made that moment longer. The Python client catches every `OSError`.

**Fix.** `wait_until` lists that error too. No timeout or assertion changed. A server that reads a ClientHello and closes gives the same error every time.

# A removed gateway's port stayed reserved

Found by a model testing node changes.

- **How it showed.** With a fixed `--port`, `cluster resize` from two gateways to one and back failed with "Address already in use".
- **Cause.** The supervisor never released a reservation, so each removed node also kept a file descriptor.
- **Fix.** It releases the ports of a name that leaves the configuration, before it reserves those of new nodes.
- **Test.** `test_port_of_a_removed_gateway_can_be_used_again`.
- **Cost.** None.

# One unreachable address of a name hid its working one

Suspected by a model reading the code, and confirmed with the `status` command.

**How it showed.** A name had two addresses, and the first dropped packets. No connection reached the second in two minutes.

**Cause.** Addresses were tried in turn under one timeout, and each retry began with the first. Links between nodes use the same code.

**Fix.** After 250 ms without an answer the next address is tried too, and the first connection wins. A timeout for each address would have cut off distant hosts.

**Test.** `test_command_skips_an_address_that_drops_packets` fails without the fix.

**Cost.** 250 ms for each silent address at each connection. etcd's members resolve names by themselves, and were not tested.

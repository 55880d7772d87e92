# A replaced server kept the failure domain of its old host

**Found by** a tester (a model), which replaced a host in a cluster of one zone and then added two servers on the new host.

**Symptom.** Every node was healthy, but all copies of both checkpoints were on that host. After a power failure and the loss of its disks, the model was gone.

**Cause.** Running nodes reloaded the addresses of a changed cluster file, but not the hosts in their topology. The coordinator so counted the replaced server and the added ones as two domains.

**Fix.** A reloaded address also changes the host and the failure domains. That is not enough: links open in either direction, so a controller that never got the new file works with the
replacement as well. A replacement therefore names its host in every handshake. A server's copies count only while it reports, and it reports only over such a link.

Committing the host in the configuration was the first idea. `replace` works offline, also for a stopped cluster, so the commit would have come with the next `cluster add`. It would then have needed an order
against cluster files that are newer or older than the commit. The handshake has that order already: it refuses a lower replacement count.

**Cost.** One optional field of the handshake, which earlier releases ignore.

**Test.** `tests/system/test_replaced_domain.py`, with and without the new cluster file on the controllers.

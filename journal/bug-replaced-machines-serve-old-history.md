# Old machines that were all replaced acknowledge batches

**Open, and the old machines cannot know.** Found by a model testing the known issues.

**How it showed.** Every host of a stopped cluster was replaced, with copies of its data. The old machines booted again, and acknowledged a batch of a client with the old URL.

**Proof.** Compare that with a power failure of the old machines, after which they must serve without an operator. A copy changes nothing on their disks. They know only each other's addresses, so no message tells them of
a successor. Both runs give them the same files and messages, and so they acknowledge in both.

| Option | Why it was not built |
|---|---|
| The successors dial the old addresses for ever | It works only while both run and reach each other. An old address may by then belong to a stranger. |
| A new cluster id for the successors | The batch is lost all the same. It would also end the archive of every cluster that moves, which `confirm-move` promises not to do. |
| A command that retires the originals | Whoever can run it there can delete them, which the runbook requires. |

A [new authority](../docs/security.md#move-to-a-new-authority) keeps clients from the old machines.

**Test.** `test_replaced_machines_acknowledge_no_batch`, an expected failure.

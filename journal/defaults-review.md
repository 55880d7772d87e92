# Reviewing defaults and dependencies

## Problem

The fault tests check what the code assumes about etcd, the kernel and the operator, and not whether those
assumptions hold. Before the first release, a model that had written none of the code read storage, consensus,
protocol, transport, node, cluster and gateway, every `--help` text and the docs' caveats. It looked for a
default that gives a wrong answer, loses data or leaks. Each finding got a failing test before its fix.

## Findings

| Finding | Observed before the fix | Fix |
|---|---|---|
| A cold start counted any number of empty disks | Five controllers, two disks lost in a power failure, one slow to boot: the register went from revision 20 back to 10. `init` puts two of five controllers in one zone. | A majority must have a copy. |
| `bench` trained whichever model was at the default URL | A user's model got generated labels. Only the docs warned. | It refuses a model that has other producers' batches. |
| A restart after a failed `fdatasync` trusted the page cache | On ext4 over a full loop device, the log returned a segment that was on no disk. | The cache is dropped before the log is read. |
| A gateway without tokens accepted cross-origin POSTs | A `text/plain` batch with a foreign `Origin` got 200. | 403 |
| Stored records skipped the arithmetic check | A log of arithmetic version 2 opened. | It is checked on loading, and in `identity`. |
| `--accept-bare-majority` never expired | A later, unattended cold start needed only 2 of 3. | It ends with the first vote, and `up` drops it from restarts. |
| A controller without a running etcd member was `healthy` | No alert could fire, and a rolling restart could end the quorum. | It is `lagging`. |
| Any `etcd` on `PATH` was used | Every version was accepted, though the gate parses etcd's files. In early 3.5 releases the consistent index, on which that relies, was not saved atomically (etcd pull request 13967). | Only 3.4.23 and later 3.4 releases |
| `#` before a token left it valid with the `#`. A token in two files had only the last one's right. | Both | RFC 6750 characters only; rights add up. |
| A log repair reply had no byte limit | It held every requested segment. 32 segments of 20 MiB exceed the frame limit, which halts the healthy sender. | About 32 MiB |
| `init` was silent if one host had most controllers | Two hosts | A warning |

Five of these were already caveats in the docs. A caveat that the program can check is now a check.

## Options

| Decision | Rejected | Why |
|---|---|---|
| Telling a lost disk from an unused one | Marking the disk when it first promises | An emptied disk can make its first promise before it hears of any copy. Delaying the first write until all members vote needs no new state. |
| Recognizing a user's model | A marker batch; refusing any trained model | A marker changes the histories, and repeated runs must keep working. The ledger already has the producer ids. |
| Failed write-back | `O_DIRECT`; rewriting the last file at each start | One `posix_fadvise` turns the blocks into ordinary damage, which peers repair. |
| Web pages | Requiring `Content-Type: application/json` | It breaks `curl -d`, and does not stop DNS rebinding. |

## Mistakes

- The rule on copies alone failed the gate's simulation: a first start that skipped one disk, followed by one
  lost disk, waited for ever. That led to the rule on the first write, which the simulation's client now follows too.
- A new simulation with any number of empty disks then found a loss. A learner discards its data, so if the
  other disks are emptied at that moment, no disk has any write. The gate cannot tell that from a first start, and the test exempts it. That controller's training log is then ahead of etcd, which halts it.
- With its default mount options, this kernel's ext4 failed every uncached read after the failed write. The
  controller then stops, which is safe. The test mounts with `dioread_lock` to reach the other case.
- Uneven zones looked as if they could put most controllers on one host. A test showed that they do not.

## Read without a finding

| Topic | Checked |
|---|---|
| etcd transactions | One with a put in either branch passes through raft (`isTxnReadonly`), so the reads are linearizable. A repeated write is recognized by its bytes. No lease, watch or snapshot restore is used. |
| Files | Log, ledger, checkpoint, gate state, configuration and resize all sync the file, then rename, then sync the directory. |
| TCP and TLS | Frames are never resent; certificates are bound to node names; clients verify host names, and send no token in plain text beyond loopback. |
| Open Inference Protocol | The endpoints, and the byte order and parameters of the binary tensor extension. The specification gives 4xx for "not ready"; the gateway's 503 was kept, since it is not 200 either. |

## Fixed later

- Checkpoint files were read only in a recovery, so damage to an idle cluster's copies went unnoticed. Each server now rereads
  one chunk a second. It reads through the page cache, so it sees damage on the device only after the kernel has evicted the page.
- The ledger is sent whole, and near both limits on producers and gaps it would have been several gigabytes, while a message
  over 512 MiB halts its sender. A limit on the ranges of all producers was chosen over chunks, because it also bounds memory
  and the time to take a snapshot. By calculation, 7.4 million ranges of at most 24 bytes remain possible.

## Not fixed

None of these was reproduced.

- An old disk still looks like a lagging one, so an old disk together with a second bad disk can lose commits.

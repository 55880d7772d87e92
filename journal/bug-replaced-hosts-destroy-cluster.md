# A replaced machine that boots again joins the live cluster

Also `replaced-host-versions-go-backward` and `replaced-host-evicts-replacement`. A model testing earlier leads found all three.

## How it showed

After `neurocut replace`, the old machine started again with its old files. One old host evicted its successor from etcd, so the next single
failure stopped the cluster. Two made scores' versions go backward. Three cold-started a higher generation from their old disks, and the live
controllers replaced their own etcd data with it.

## Cause

Nothing told a replaced process from its successor. A handshake checked the node's name, and the last dial took the link. Majorities are
counted by name, so two of them no longer had to share a process.

## Fix

- The cluster file lists each node's revoked certificates. Their number is its replacement count, and the new certificate states it.
- A handshake carries all counts, and refuses a sender with an outdated one. Counts also cross open links and are stored, so a node with an old
  cluster file refuses the old process too.
- A process that learns of its replacement exits with 78 and stores that. The systemd unit does not restart it.
- etcd gets a revocation list for both ports.
- `replace` accepts the same host twice. With DNS names, a new machine "at the same address" left the old one able to dial in.

Options that were not built:

| Option | Why not |
|---|---|
| Compare hosts in the handshake | It needs no upgrade step, but cannot tell which side is outdated, and misses a moved DNS name. |
| A plain number in the cluster file | Counts spread and never fall, so one mistyped digit would stop a live node for good. A list's length is hard to mistype. |
| Refuse a data directory of a lower count | A stopped cluster could then not move to new addresses with its disks. |
| A revocation list that the authority signs | It would be a second file to copy. etcd 3.4 does not check the signature, so each controller writes its own. |

## Tests

`tests/system/faults/test_replaced_hosts.py` has a returning zone under load with one of three and two of five controllers, three old hosts
that boot before the current ones, a replaced host that never stopped while its peers have the old file, and the same address.
`tests/system/test_credentials.py` has etcd's ports and the upgrade step. All of these failed on d6211c7. `tests/transport/replacements_test.cc`
covers the handshake. The three original scripts pass. One run each, outside CI, upgraded a deployment that d6211c7 wrote, with three
hosts replaced before the upgrade and after it; the old hosts then ran, and no row was lost.

## Cost and limits

- Format 3 of the cluster file, and about one byte for each node in every handshake. The time was not measured.
- `replace` needs the old host's certificates in the deployment directory, and refuses without them.
- A controller needs disk space for `revoked.crl` at its first start and after a replacement, and exits with the error without it.
- Machines that an earlier release replaced have no count, so only a new authority excludes them. Comparing the hosts of nodes without a count in the handshake was tried, and reverted:
  a cluster whose nodes reach each other through proxies no longer started (`test_lost_reply_to_a_commit_write`), because each has other addresses in its file.
  And where the new machine took the old one's address or name, both have the same files and keys, so no check can tell them apart.
  The new authority was at first an optional upgrade step, which left such a machine accepted. Now no node starts with a secured cluster file of format 1 or 2, which the old machine
  still has, and `credentials` upgrades the file only with `--new-authority` or `--nothing-replaced`. Rotating without being asked was rejected: the same command rotates one token,
  and would have locked out every client. `up` upgrades its file by itself, because it has no machines to replace.
- If every host is replaced at once, the old machines know no current address. They cannot reach the cluster, and nothing can tell them to stop.
  A new authority keeps clients from them.
- Two diverging copies of the deployment directory can issue one count twice.

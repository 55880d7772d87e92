# Detecting commits that the controllers have lost

## Problem

All three controllers were restored from copies while the gateways kept running. The docs promised a stop. The release
instead acknowledged version 26 after version 65, and marked a score that was over 6 s old as 5 ms old. The causes:

- Nothing compared the log with what gateways had seen.
- A new coordinator committed before any server had reported.
- The check compared version numbers. Empty steps add ten versions a second, so a short loss was soon invisible.
- A gateway took a reply's age even when its head was older than the record that the gateway kept.

## Options

Only the chosen ones were built. The others failed on paper, for the reasons given.

| Question | Option | Result |
|---|---|---|
| Who waits for reports? | Each new coordinator | Adds a status interval (0.1 to 1 s) to every failover, and over a second if any node is down. |
| | Each controller process, once, before it gives pre-votes | Chosen. Commits are lost only if a majority restarts, and a failover needs no restarted controller. No epoch is claimed and no directive is sent before the check, so a stop changes no disk and can be undone. |
| Is a node ahead because commits are lost? | Assume so after a timeout | A lagging follower or a replaced coordinator would stop a healthy cluster. |
| | Read etcd after the report has arrived | Chosen. It is a proof, so the stop can be permanent. |
| What is compared? | The record hash alone | The log keeps about 20 s. A node that returns later cannot be checked. |
| | Epoch numbers | A fork reuses them. They are used only for checkpoint files, which have nothing better. |
| | The hash, and beyond the log a random id for each of the last 16 epochs | Chosen. About 18 bytes for each epoch in a record. A gateway can also reject another history by itself. |
| How does the cluster stop? | The controllers exit | They are restarted and forget why, and clients see timeouts. |
| | Only while the node keeps reporting | A gateway's restart would accept the loss silently. |
| | Heartbeats spread the error, and each controller keeps it | Chosen. It ends only when all controllers are stopped together, as both remedies require. |

## Further paths that had to be closed

- A gateway writes back records that too few controllers have. That would put a lost record into the old log, without
  its segments. A controller now takes a write-back only after a commit in its own lifetime, and only of its own history.
- Ignoring a head that is older than the same controller's previous one is not enough: the age was the maximum over
  all controllers at or below the chosen version.
- A commit notice of the fork would replace the gateway's evidence once its version was higher.
- A returning gateway may submit a batch before its first version read, so submissions carry the evidence too.

## Measurements

The longest commit gap over 30 seeds of `availability_test.cc`, in simulated time. The second column also includes
that period's changes to failure detection.

| Coordinator | Release | With the check |
|---|---|---|
| Killed | 182 ms | 187 ms |
| Paused | 182 ms | 182 ms |

## Limits

Gateways store nothing, and servers only checkpoints. If every process restarts and no checkpoint is newer than the
log, the loss is not detected. Nor is it if the only node that saw it returns after 16 or more epochs of the fork.
Later fixes [stored the evidence](bug-lost-commits-stop-forgotten.md) and [lifted that bound](bug-many-elections-hide-a-branch.md).

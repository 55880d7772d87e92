# A restored copy of every data directory reused versions

- **How it showed.** The directory of a stopped `up` was copied, the cluster acknowledged 30 batches, and the copy was put back. It started without a word, and one cluster id and
  version then gave two scores. Only a client with a commit token noticed. An [earlier entry](bug-lost-commits-stop-forgotten.md) called this unfixable, because the content of the files
  equals that of a cluster in which those commits never happened. That was wrong: the content is equal, but the file system's metadata is not.
- **Fix.** Each controller keeps `log/origin`, which holds its own birth time. No system call sets that time, so a copy has a mismatch. Heartbeats carry the result.
  If copies outnumber originals and no controller is running already, the cluster stops before it serves. `confirm-move` declares a move, and `--accept-lost-commits` a restore.
- **Tests.** `test_copied_directories.py`, and `CopiedDirectoryNeedsAnOriginalOrAConfirmedPeer`.
- **Cost.** One small file and two fsyncs every 10 s on each controller. Moving a stopped cluster to another file system needs one more command.

A false stop is an outage, so each choice was checked against ordinary faults. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What marks a copy? | The inode: ext4 reuses it after a delete, and some network and FUSE file systems renumber at each mount. The change time: `chown -R`, which container runtimes apply to volumes, alters it. | The birth time. The inode decides only if birth times have appeared or vanished. Without any, nothing is detected. |
| When is the file written? | Once: `rsync` skips an unchanged file, and `cp` overwrites it in place, so a restore over the live directory would pass. At the start: a second start would then serve the copy. | Once the controller has passed the history check, and every 10 s after that. |
| What do empty directories and those of earlier releases count as? | Originals: one copy beside two empty disks would pass. Copies: every upgrade would stop. | Neither. |
| Who decides? | Each controller alone: one old disk is an ordinary fault. | The count, and a running peer overrides it. A controller is healthy only after its write, so replacing all disks in turn never makes a majority. |
| How is a move declared? | An option of `node`: left in a service file, it would accept every later restore, as [happened before](bug-leftover-option-accepts-second-loss.md). | A command that rewrites the file once. |

Under load, 67 random operational faults then needed no operator and broke no promise. They included old and empty disks on every controller in turn, followed by a power failure.

**Not detected.** A snapshot of the block device or file system keeps birth times. So does an original that was renamed aside while the cluster ran on a confirmed copy.
A restore in place passes if the backup is less than 10 s older than the end of the same processes. The commit token covers all three.

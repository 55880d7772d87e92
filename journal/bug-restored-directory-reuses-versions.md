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

## Cases that the first fix missed

| Case | Result | Now |
|---|---|---|
| A backup of a running cluster, a stop within 10 s, and a restore in place | It started, without an acknowledged batch. | A controller also writes the file when it stops. That alone failed the test, because `down` kills the nodes, so its supervisor writes it too. |
| The same with a kill or a power failure in place of the stop | The files equal those of a kill at the time of the backup. Only their change times differ, as after `chown -R`. | A limit of the fault model |
| No birth times, as on ext4 with 128-byte inodes | A restored copy started. | The inode's generation number decides. It is stored on the disk, and changes when an inode is reused. Without either, the limit applies. |
| An original that returns after its confirmed copy has run, or an overlay whose upper layer is discarded | No byte and no attribute of it has changed. | The limit |
| A backup of `e6a0ecc` or earlier | It equals a directory that was moved before its first upgrade. | The limit |

Rejected on paper: a write for each commit would add a file creation and two fsyncs to every step. An inotify watch that rewrites the file whenever
a backup reads it would miss backups from snapshots, and make `rsync` report vanished files. A birth time later than the modification time
would mark some copies of `e6a0ecc`, but not those of plain `cp`, and would stop the upgrade of every cluster that was ever moved.

**The periodic write stalled commits.** It shared the queue of the log's appends, and controllers that start together write together. With 3 s injected into that
file's fsync alone, the slowest batch in 14 s took 3.04 s. Later writes now use the compute queue, for which no step waits: 0.42 s, on a busy machine. The first one stays ahead of
the appends, so that no commit is acknowledged while a stopped cluster's backup still passes.

tmpfs and overlays have birth times. Kills, `chown -R` and a remount caused no stop there, and both kinds of restore were refused. Five controllers started with 1 or 2 copies,
also beside an empty disk. They stopped with 3, 4 or 5 copies, and with 2 copies beside 2 empty disks and one original.

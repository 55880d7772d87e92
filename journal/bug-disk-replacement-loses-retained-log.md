# Replacing the controllers' disks in turn lost the retained log

**Found by** a model testing the operator's tools. Each controller got an empty disk while all nodes were healthy. The next `archive` could never reproduce versions 4 to 175, although the log
was far below its limit.

**Cause.** A new disk fetched only the log that recovery needs, and was healthy without the retained files.

**Fix.** If a retention limit is set, each controller process reads its own files and then each running peer's, with the reads that `archive` uses. It keeps the blocks of the steps that it lacks,
and is `lagging` until then. One peer is not enough, because only a majority has each step. The copy needs no marker on the disk, so a crash during it only repeats it.

**Tests.** `test_replacing_every_disk_in_turn_keeps_the_retained_log` fails without the fix. It has no step that only one of the two peers holds. `CopiesCountOnceRetainedAndExpireByTheirVersions` covers the files.

**Cost.** One flag in the heartbeat. With a limit, a restarted controller reads its whole retained log before it is healthy; it votes and stores steps meanwhile. While it reads, it holds the segments of
two lifetimes in memory. With 35 MB of retained log, a new disk was healthy within 2 s.

**Failed attempt.** The copies first had each reply's segments before its records. A reader that came from the controller's own, newer files dropped the first of them as expired.

## Bugs of the fix

A model testing the fix found three. Each test fails without its fix.

| How it showed | Fix | Test |
|---|---|---|
| `retained-log-copy-fills-disk`: after a long outage, the temporary copies took up to the limit again, and filled the disk. | They count toward the limit, and the oldest files go first. | `StagedCopiesCountTowardTheLimit` |
| `new-disk-healthy-without-unreachable-peer`: a peer that the new disk did not hear was left out, although the coordinator heard it. | Every peer must have been read. A restarted controller is therefore `lagging` while another is down. | `NewDiskIsNotHealthyWithoutTheRetainedLogOfAnUnreachablePeer` |
| `unreadable-retained-file-blocks-copy`: a read that failed on one peer was repeated for ever, and the other peer was never read. | After three errors the next peer has its turn. The controller stays `lagging` until the failing peer can be read; a restart of that peer makes it forget a deleted file. | `UnreadableRetainedLogOfOnePeerDoesNotBlockTheCopyFromAnother` |

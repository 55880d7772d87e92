# A snapshot kept a memory error that the checksums missed

Found by a model testing the core.

**How it showed.** A group's only server wrote a snapshot from corrupt memory, and training continued. The cluster repaired the model and listed the snapshot as `replicated`, but a rollback to it failed.

**Cause.** Both copies came from one stream, and only the newest checkpoint was ever written again. A rollback that read a wrong copy tried another one, but told nobody.

**Fix.**

- Such a group recovers from the fallback, so its replay passes the snapshot's state. The coordinator names the snapshots after the fallback, and a writer that reaches one writes it again, also to its remote replicas.
  That needs no evidence of the error, so it also works if the process ended before its scan.
- A rollback reports the wrong copies to their holders, which have them replaced. It does so only once another copy has given the right digest: otherwise an error in the reader could withdraw every copy.

**Tests.** `ReplayedSnapshotTest` and `RollbackHasAWrongCopyReplaced` fail without the fix. `CopiedSnapshotTest` and `WithdrawnSnapshotTest` need a file that stays corrupt, so they now drop the new field from their messages.

**Cost.** A replay from the fallback writes one more file for each snapshot that it passes. It does not wait for the write.

**Failed attempts.** At first `SnapshotCopier` copied the corrupt remote file over the rewritten local one. It now gives way to a writer.
Withdrawing the remote copies after each detected error was rejected: most errors reach no file, and it would make intact snapshots unavailable.

**Left open, and [fixed later](scrub-before-use.md).** If the writer has intact peers and ends before its scan, no replay runs, and its copy stays corrupt until a rollback reads it. The snapshot is lost only with the peers' copies:
`OneSnapshotCopyStaysCorruptIfItsWriterEndsBeforeItsScan`. Neither part of the fix reaches that case. Only recomputing each copy's digest would, which costs about a load of the partition for each snapshot, and was not built.

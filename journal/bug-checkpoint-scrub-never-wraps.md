# While training goes on, the checkpoint scrub never returns to older files

A model testing the core found it.

- **How it showed.** A flipped bit in a snapshot's file was unnoticed after 90 s, and the snapshot stayed `replicated`.
- **Cause.** The scrub wrapped around only after the newest file, and new files arrived faster than it read them.
- **Fix.** Each pass reads the files that existed at its start.
- **Test.** `CheckpointStoreTest.ScrubReturnsToOldFilesWhileNewOnesArriveFaster` failed before the fix. In the script the damage is found after 10 s.
- **Cost.** A new file waits for the next pass.

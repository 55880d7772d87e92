# Restored gate files repeated a generation of etcd

Found by a model testing [the fix for long read errors](bug-read-error-overwrites-gate-file.md) on real processes.

- **How it showed.** Four of five controllers restarted with 40 s of `EIO` on `etcd/gate`, and started generation 5 again. When the fifth resumed, the register went back, or members panicked. The training log repaired it, and no acknowledged batch was lost.
- **Cause.** While every reachable file is unreadable, ballots start at 0. The restored files' old promises then counted for a new proposal with the same ballot.
- **Fix.** A proposal is dropped if a promiser has a copy of that generation or a later one. The next has a higher ballot.
- **Test.** `RestoredStateFilesDoNotRepeatAGeneration` fails without the fix.
- **Cost.** One more round of promises in that case.

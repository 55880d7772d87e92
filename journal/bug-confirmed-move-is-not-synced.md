# A confirmed move was not durable

**Found by** a tester (a model), which moved a data directory to another file system, confirmed the move, trained, and cut the power.

**Symptom.** The checkpoint files were empty, and the cluster could not recover.

**Cause.** `mv` and `cp` do not sync. `confirm-move` synced only `origin`, and the nodes take every file that they find as durable.

**Fix.** `confirm-move` syncs every file and directory, also behind links, before it writes `origin`. Servers' directories and a minority of controllers move without that command, so each node does the same at the first start
of a copy. It recognizes one by the birth time of `identity`, which the file `synced` stores. A restore in place keeps that time, so `--accept-lost-commits` always syncs.

| Rejected option | Reason |
|---|---|
| `syncfs` | It also waits for the writes of every other process on that file system. |
| Sync at every start | Each file costs a flush of the device, so a slow disk would delay every restart. |

**Cost.** One `fsync` for each file, at the first start after a copy or an upgrade.

**Test.** `tests/system/test_copied_data.py`.

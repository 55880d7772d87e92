# A transient read error made a controller overwrite its intact `etcd/gate`

Found by a model testing cold starts with disk faults.

- **How it showed.** Two of three controllers got `EIO` under `etcd/` for the first 5 s of a cold start. The cluster stayed down, also after a restart.
- **Cause.** The first read error counted as damage, and the next promise stored that verdict over the file.
- **Fix.** The read is retried for 30 s, during which the controller promises nothing.
- **Tests.** `test_cold_start_after_transient_read_errors_of_two_gate_files`, and `test_one_unreadable_gate_file_does_not_block_a_cold_start` for a bad sector.
- **Cost.** A bad sector in that file delays a cold start by 30 s or more, and a rejoin by about 34 s.

## The rest of the bug

A model testing the fix found the second row. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Errors that lasted over 30 s had the old effect. | The verdict still replaced the file. | The file is renamed to `gate.unreadable`, and restored with the higher promise once it is readable. It is removed before a new member starts. | `test_cold_start_after_long_read_errors_of_two_gate_files`, `RestoresAKeptStateFileWithLaterPromisesUnlessAMemberHasStarted` |
| `stale-gate-error-time`: after one repair, the same process overwrote the file at its next read error. | The time of the first error outlasted the repair. | `ReplaceMember` resets it. | The end of `test_one_unreadable_gate_file_does_not_block_a_cold_start` |

A promise made while the disk counts as damaged is forgotten if the new `gate` is unreadable too and the process restarts. Each generation tolerates one such promiser.

# A transient read error made a controller overwrite its intact `etcd/gate`

Found by a model testing cold starts with disk faults.

- **How it showed.** Two of three controllers got `EIO` under `etcd/` for the first 5 s of a cold start. The cluster stayed down, also after a restart.
- **Cause.** The first read error counted as damage, and the next promise stored that verdict over the file.
- **Fix.** The read is retried for 30 s, during which the controller promises nothing.
- **Tests.** `test_cold_start_after_transient_read_errors_of_two_gate_files`, and `test_one_unreadable_gate_file_does_not_block_a_cold_start` for a bad sector.
- **Cost.** A bad sector in that file delays a cold start by 30 s or more.
- **Still open.** Longer errors have the old effect: `test_cold_start_after_long_read_errors_of_two_gate_files` is a strict expected failure.
  Keeping the unreadable file under another name was not tried. A controller must then not forget the promises that it makes meanwhile.
- **Also open** (`stale-gate-error-time`). The time of the first error outlasts a repair, so the same process does not retry a later error.
  Resetting it in `ReplaceMember` was not tried, and there is no test.

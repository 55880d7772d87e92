# After `up --detach <&-`, `down` says "was not running" and the cluster keeps serving

A model testing against outside specifications found it.

- **How it showed.** `down` exited with 0, and the supervisor restarted the nodes.
- **Cause.** The lock file was opened as descriptor 0. Detaching replaced that descriptor, which released the lock.
- **Fix.** `main` first opens `/dev/null` on each closed standard descriptor. The input is write-only and the output read-only, so using them still fails.
- **Test.** `test_down_stops_a_cluster_that_started_with_a_closed_stream` in `tests/system/test_special_paths.py` failed on d6211c7 for each of the three streams. The script passes.
- **Cost.** None.

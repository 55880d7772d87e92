# A new thread for each step made the label join ever slower

Found by a model timing the join against release 622ba7d2. No release had it.

- **How it showed.** `bench/ingest/measure_ingest.py --rows 300000 --discard --servers 1 --labels 20000` took 15.9 s of CPU time instead of 5.7 s, and its rate fell from 18,000 to 8,000 rows a second.
  Over half of the profile was the search of RocksDB's skip list. The first guess, smaller steps, was wrong: the requests had the same 200 rows.
- **Cause.** `BackgroundTask` started a thread for each action, and the label table is written in one. RocksDB draws the heights of the list's nodes from a generator that it seeds with the thread id,
  which each new thread reused. This is inferred from the profile and from the effect of the fix.
- **Fix.** A task keeps its thread. In three alternating runs on four busy cores, the CPU time was then 6.0 to 6.7 s, and that of the release 5.9 to 6.5 s.
- **Cost.** Up to two idle threads for each partition.
- **Test.** `BackgroundTaskTest.ActionsShareOneThread`.

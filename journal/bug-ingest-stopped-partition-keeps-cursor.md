# A stopped partition kept fetching and learning

Found by a model testing `ingest`.

**How it showed.** Memory grew by 840 MB in 45 s beside a busy partition. After a row that the cluster refused, the stopped partition also learned more rows every 3 s.

**Cause.** The cursor stayed open, and each prefetched message kept a whole fetch response. The idle check took the refused row for a changed plan, and opened the partition again.

**Fix.** A stop closes the cursor, and the lag comes from offset queries. It ends only when the next offsets of the plan no longer include the stopping one.

**Test.** `test_stopped_partition_fetches_and_learns_nothing`.

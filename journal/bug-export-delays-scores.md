# An export delays scores (partly fixed)

Found by a model measuring [exports](export.md#exports-near-capacity).

- **How it showed.** Near capacity, 3.2% of the scores in an export's worst 10 s were late. In the simulation, the slowest score took 5.3 ms beside the command's eight reads, 3.3 ms beside one, and 1.5 ms without.
- **Causes.** A server without other work sent all requested chunks at once, and the next score waited behind them. And the command paused for a training backlog, but not for late scores, although it competes for the cores of gateways and servers.
- **Fix.** A server that computes passes spaces its chunks with the `ChunkPacer` of [state transfers](bug-rejoining-servers-delay-scores.md). The command pauses for 2 s after each half second in which over 1% of its gateway's scores took over 40 ms.
  It ignores a share that is under twice that of its last pause, since a cluster on noisy hosts would otherwise slow every export to a fifth.
- **Tests.** `ExportTest.ScoresDoNotWaitBehindConcurrentReads`, which has 3.7 to 4.2 ms in eight seeds, and `SlowScoreDetectorTest`.
- **Cost.** An export that makes scores slow takes up to five times as long.
- **Open.** Near capacity, scores are still late before each pause, and the final check of the files never pauses. A score can wait for one chunk. The command watches the first gateway that answers, and its 40 ms do not follow `score_latency_target_ms`.

The old and the new command took turns on one new cluster of 19 million connections, which shared its cores with them and with `bench`. The machine was busy, and the runs on 32 cores were not repeated.

| Cores; scores a second | Missed scores with the old command, % | With the new one | Seconds, old | Seconds, new |
|---|---|---|---|---|
| 2; 3,000 | 8.3, 16.9, 0.6 | 3.5, 0.5, 0 | 4.7, 4.3, 2.3 | 3.8, 4.7, 1.9 |
| 1; 1,000, with 2.4% misses before any export | 14.2, 3.4, 13.1 | 9.2, 2.2, 2.5 | 10.5, 4.7, 7.8 | 12.7, 5.4, 8.3 |
| 1; 4,000, with 39% misses before any export and twice the connections; once | 69 | 74 | 46 | **145** |

# An export delayed scores

Found by a model measuring [exports](export.md#exports-near-capacity).

- **How it showed.** Near capacity, 3.2% of the scores in an export's worst 10 s were late. In the simulation, the slowest score took 5.3 ms beside the command's eight reads, 3.3 ms beside one, and 1.5 ms without.
- **Causes.** A server without other work sent all requested chunks at once, and the next score waited behind them. And the command paused for a training backlog, but not for late scores, although it competes for the cores of gateways and servers.
- **Fix.** A server that computes passes spaces its chunks with the `ChunkPacer` of [state transfers](bug-rejoining-servers-delay-scores.md). The command pauses for 2 s after each half second in which over 1% of its gateway's scores took over 40 ms.
  It ignores a share that is under twice that of its last pause, since a cluster on noisy hosts would otherwise slow every export to a fifth.
- **Tests.** `ExportTest.ScoresDoNotWaitBehindConcurrentReads`, which has 3.7 to 4.2 ms in eight seeds, and `SlowScoreDetectorTest`.
- **Cost.** An export that makes scores slow takes up to five times as long.
- **Limits.** A score can still wait for one chunk. The command watches the first gateway that answers, and its 40 ms do not follow `score_latency_target_ms`.

# An export or a burst of new connections delays scores (open)

Found by a model measuring [exports](export.md#exports-near-capacity) and [floods of queries](connection-limits.md#floods-of-queries).

- **How it shows.** Near capacity, 3.2% of the scores in an export's worst 10 s were late. During a burst of 2,000 new connections, a score on another new one took up to 516 ms.
- **Cause.** Chunks pass through the threads that relay scores, without a lower priority. The delay in a burst was not profiled.
- **Attempts.** [export.md](export.md#exports-near-capacity) has four, which left those late scores.
- **Test.** `ExportTest.KnownIssueScoresWaitBehindChunks` shows the cause in simulated time: the slowest score takes about 5 ms instead of 1.4 ms. No simulated load of up to 12,000 requests a second made one late.
  The burst has no test: the simulation has no client connections, and on real sockets the only symptom is a duration.

# A view of one isolated server completed no checkpoint

Found by a model testing the core.

- **How it showed.** One of three replicas lost its links to the other two, and the coordinator removed those two. Training went on, but no checkpoint or snapshot completed until the links worked.
- **Causes.** `StallDetector::FindReportedServer` knew only the broken links of the present attempt, and blamed the reported peer on a tie.
  And a report makes the coordinator ping that peer, which was no standby for the reporter until it answered.
- **Fix.** On a tie, the end with the more recent broken link is blamed. Before the end with fewer link failures is blamed, it gets up to 120 ms to answer its ping.
- **Tests.** `IsolatedServerTest`: both cases fail without the wait, and the second also without the earlier attempts' links. The original case passes on real processes.
- **Cost.** That wait. A healthy server that was once the other end of a broken link may be removed first, which costs one attempt.
- **The rest.** If both peers are down, and return without links to the third server, that one stays the whole view. It now sends its second copy through a controller, preferably not the coordinator
  (`ControllerRelaysTheCheckpointsOfAViewOfOne`). That needs cluster version 5, and costs the controller one chunk in flight for each stream. Copies of older snapshots still need a direct link.
- **Attempt.** With `ChooseView` preferring servers that reach another, checkpoints resumed. But the peers must replay everything since the last checkpoint:
  after 2 minutes of downtime, commits stopped for 23 s and 2,034 scores were refused, in a simulated cluster that was serving. It was not kept.

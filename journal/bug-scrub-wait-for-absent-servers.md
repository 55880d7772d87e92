# Exports waited for servers that were long dead, or had never run

Models found both cases, while testing storage and the known issues.

- **How it showed.** With a dead server and an election every 12 s, an export never finished and the log was never trimmed. A server that was added but not started delayed exports and rollbacks by 100 s.
- **Cause.** A coordinator took its own start for every server's last contact, and awaited the scrubs of servers that had never trained.
- **Fix.** A new coordinator takes the last contact from the views and elapsed times of the logged records, or from its process's last report of that server if that is later.
  A server that has not been in a view since the fallback holds no gradients, and is not awaited.
  It also starts with the scrubs that its process has heard of. Without those, `test_poisoned_model_is_rolled_back_while_nodes_are_killed` waited 100 s for servers that had already been scrubbed.
- **Tests.** `ElectionsNeitherRenewNorShortenTheWaitForADeadServer`, `AddedServerThatNeverStartedIsNotAwaited`, `NewCoordinatorKnowsTheScrubOfADeadServer`, and `LongOperationTest`'s checkpoint and export.
- **Cost.** A takeover reads the records of 10 checkpoint intervals, about 1,000. The log's time omits the gaps between epochs, so the wait is that much longer.
- **Not chosen.** A list of absent servers in each record would take 2 kB while half of 400 servers are down. The controller's own reports alone are lost when it restarts.

# Controllers of a history that was given up did not exit

Found by a model testing the operator's runbooks, as two regressions of [a fix](bug-lost-acceptance-halts-present-majority.md).

- **How it showed.** After an acceptance, one controller returned with the lost commits, and another with an empty disk, which copied that head. The cluster
  stopped and offered another acceptance, which kept the lost history and gave up acknowledged batches.
  Also, a returning controller with one broken link kept running, and its stored stop made a healthy cluster refuse 12% of the scores.
- **Cause.** A controller exited only when a majority of the controllers reported the acceptance.
- **Fix.** One controller suffices if more than half of all servers and gateways report the same cluster id. A register with a later acceptance than the log's
  is restored only after the status timeout, so that those reports arrive first.
- **Failed attempt.** That alone brought the earlier bug back, because the lone controller of a lost history sent its acceptance to the servers and gateways.
  A controller now sends loss notices only after it has heard a majority and read the register.
- **Rejected on paper.** Counting only heads that a controller had on its own disk needs a durable mark on copied heads.
- **Tests.** `test_empty_controller_does_not_complete_a_majority_for_a_lost_history` and `HaltsForOneControllersAcceptedLossOnceMostOtherNodesReportIt`.
- **Cost.** If one controller and most other nodes return with an acceptance of a lost history, the other controllers exit.

## Still open

If half of the servers and gateways are down or empty too, the copied head still completes a majority, and an acceptance keeps the lost history.
The controllers then have the same evidence as in the earlier bug. `test_empty_controller_does_not_complete_a_majority_for_a_lost_history[False]` shows it.

A returning controller with a stored stop that reaches the gateways, but no other controller, still does not exit. Until it is stopped or a link works,
gateways refuse requests after each of its replies: 14 of 110 scores in one run. `KnownIssueOneControllersStopOverridesTheMajority` shows the cause.
Ignoring a minority's stop was rejected on paper, because the reply does not tell an outdated stop from one that has yet to spread.

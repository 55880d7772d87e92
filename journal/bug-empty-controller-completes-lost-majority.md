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

## Without the servers' reports

If half of the servers and gateways were down or empty too, the copied head still completed a majority, and an acceptance kept the lost history. The controllers then
have the same evidence as in the earlier bug, where the majority was right. So no count can decide, and the code no longer tries.

- **Fix.** While any node reports an acceptance that a log lacks, the stop lists both histories, with their versions and the controllers that have them.
  An acceptance then needs `--keep-history`. Controllers of another history exit, and write nothing.
- **Two restores of one backup** have acceptances of one epoch. The id that the option had to name was that of the first report, so it depended on the start order.
  Now either id is valid, and the kept history is explicit.
- **Stale reports.** "Most other nodes" counted every report since the controller's start, also of nodes that had been down for long. It now counts only nodes that are reporting.
- **Rejected on paper.** Asking only if the log reaches the acceptance's first version: a lost history can be shorter than that.
- **Cost.** A second restore from before an acceptance needs the option too, although its log may be a mere prefix.

## An acceptance with a lower epoch

A cluster accepted two losses. Then an older backup was restored and accepted, at the epoch of the first, and trained. When the controllers' original directories
were renamed back, they took the present acceptance for an ancestor of theirs. The gateways switched to the old id and served, without the acknowledged batches and without a stop.

- **Fix.** An acceptance lists the ids that it replaces: its ancestors, and every other one that a node had reported. A server or gateway with an unlisted id stops the cluster, as one with a higher epoch does.
- **Rejected on paper.** Epochs from the wall clock would order acceptances only while clocks are right. One number, the highest reported epoch, misses this very case, in which the foreign epoch equals an ancestor's.
- **Tests.** `test_controllers_of_a_history_with_more_acceptances_do_not_replace_the_present_one` and `GivesUpOnlyTheAcceptancesThatTheOwnOneReplaces`.
- **Cost.** 18 bytes in each record for each earlier acceptance. A node that has a given-up acceptance, and was down during the next one, stops the cluster when it returns.

An acceptance of an earlier release lists nothing. At first it still replaced every lower epoch, through a field `min_listed_epoch`, which left the same bug for those histories.

- **Fix.** That field is gone. An unlisted acceptance counts as an ancestor only if the node's record follows it, and the own lineage has that record's random epoch id.
  The lookup uses the last version that the own acceptance kept, because a node that was down usually has the lost end of that epoch.
- **Rejected on paper.** Stopping only for acceptances that this release wrote misses two acceptances of `e6a0ecc`. Stopping for every unlisted one needs an operator for a node that only lagged.
- **Test.** `AcceptanceOfAnEarlierReleaseReplacesOnlyItsProvenAncestors`.
- **Cost.** A node that missed an earlier release's acceptance stops the cluster if it has an older acceptance, and no record of an epoch that was kept.

## One controller's stop

A returning controller with a stored stop that reached the gateways, but no other controller, got requests refused after each of its replies: 14 of 110 scores in one run.
Ignoring a minority's stop was first rejected, because a reply does not tell an outdated stop from one that has yet to spread. That does not matter: a real stop spreads with
the next heartbeat, and until then the majority's replies already ended the refusal. A gateway now refuses only if no majority answers its reads.

# A controller of an earlier restore of the same backup did not exit

Also `stop-names-id-of-given-up-history`. Found by a model testing the runbooks for lost commits.

- **How it showed.** One backup was restored twice, and a controller returned with its disk from the first restore. The stop's messages named either history's id.
  Beside an empty controller, following them lost 10 acknowledged batches.
- **Cause.** Both acceptances had the same epoch, and the other nodes' reports counted only for a higher one.
- **Fix.** Between diverged histories with different acceptances, the one that most servers and gateways report is kept, whatever the epochs.
- **Test.** `test_controller_of_an_earlier_restore_of_the_same_backup_exits`. Two controllers now exit in the first script, so its rerun follows the runbook's `--accept-bare-majority`.
- **Cost.** If most servers and gateways return with the earlier restore, together with one controller, the other controllers exit. Their disks stay intact.
- **Limit.** Without those reports, the operator [chooses the history](bug-empty-controller-completes-lost-majority.md).

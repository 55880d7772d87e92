# A wrong id in `--accept-lost-commits` let a restored copy serve

**Found by** a model testing the runbooks. A cluster had accepted a loss, and a copy of it was restored and started with the id of `cluster.toml`. `up` exited
with 1, but had by then acknowledged batches at old versions under the unchanged id. With `node`, the copy served for good.

**Cause.** A controller ignored any id but the present one, because another controller may have accepted the loss already. `up` compared the ids only once the cluster was ready.

**Fix.** A controller with the option stays unconfirmed, so it answers no version read and gives no vote, until it sees the acceptance that it requested, or a
confirmed controller. If the id is wrong, requests get 503 with the present one. `up` first reads the ids in the logs, the stored evidence and the witness files, and starts no node.

A first fix refused only the id of `cluster.toml`, and only in `up`. Exiting on a wrong id was rejected: a controller that starts after the acceptance has one too.
A second fix also counted any acceptance that no record had yet. A tester restored a copy from that interval, and it served
(`test_acceptance_that_no_record_has_does_not_admit_an_outdated_id`). Waiting for the acceptance also ends a short interval in which a copy with the right id answered producer queries under the old one.

**Tests.** `test_controllers_with_an_unknown_accepted_id_serve_nothing` in `test_lost_commits.py`, and the three `test_acceptance_*` in `test_up_recovery_checks.py`.

**Cost.** An option that was left on the controllers now blocks the next start of the whole cluster. That start has the same disks and options as a restored copy with
an outdated id, so nothing can tell them apart. Restarts in turn still work. `test_accepting_the_loss_changes_the_cluster_id` asserted the old behaviour, and now asserts both of these.

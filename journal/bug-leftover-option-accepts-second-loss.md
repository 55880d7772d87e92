# Five gaps in the acceptance of lost commits

This covers `leftover-option-accepts-second-loss`, `second-acceptance-never-ends-stop`, `returning-controller-halts-majority`, `new-gateway-gives-old-cluster-id` and `resize-forgets-commit-tokens`.
A model found them while testing the [fix for lost commits](bug-lost-commits-stop-forgotten.md), before any release had it.

| How it showed | Cause | Fix |
|---|---|---|
| With the option left on, controllers on empty disks accepted the loss of the whole model. | The option was compared with the id in etcd, which had gone back with the disks. | The controllers first hear the other nodes. The option must name the latest id that any of them knows. |
| A second acceptance did not end the stop if the controllers started first. | It reused the first one's epoch, and the stored message kept an old id. | The stored evidence counts as a report, and the message is composed when it is sent. |
| A controller returned from the lost history, and the two with the present one exited for good. | Its copy had the later generation and seeded etcd, and a log that contradicted etcd halted its controller. | A majority whose logs agree restores etcd from them. |
| A gateway with a new disk bound clients to the id from before an acceptance. | It sent the cluster file's id before any controller had confirmed it. | The header is absent until the gateway has read a version. |
| After a resize, the token of a lost commit passed. | The new log has no lineage for earlier versions. | `up` stores the old lineage beside the cluster file. |

If no node with evidence reports within about a second, a forgotten option still accepts. The cluster then stops when such a node returns, and nothing is set aside before a second acceptance.

**Tests.** `test_forgotten_option_accepts_no_second_loss_and_the_runbook_does`, `test_new_gateway_gives_no_client_the_id_from_before_an_acceptance`,
`test_controller_returns_with_lost_commits_after_the_cluster_went_on` and `test_client_notices_a_data_directory_that_was_put_back`.

**Cost.** An acceptance waits up to 1.2 s for silent nodes. A resize reads the old logs once.

# Concurrent system tests could share their addresses

Found by a model examining one quick failure of `test_newest_disks_return_after_old_ones_announced_a_later_epoch` in a stress run. Its traceback was lost, so this cause is likely but unproven.

- **How it shows.** With equal draws forced, both cases of that test fail within a second: `Address already in use`.
- **Cause.** Each deployment drew one of 65,024 loopback subnets, and nothing reserved it.
- **Fix.** A bound socket reserves the subnet.
- **Test.** `test_concurrent_deployments_that_draw_one_subnet_get_different_hosts`.
- **Other candidates.** A 504 at a takeover is none, because `train_batch` resends. `copy_disk` did not wait for SIGSTOP to take effect: in 30 of 99 pauses a thread had not yet stopped, for up to 56 ms.
  None of 99 copies failed, but it now waits.

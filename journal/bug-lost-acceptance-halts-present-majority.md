# An acceptance in a lost history halted the present majority

Found by a model testing the operator's runbooks.

- **How it showed.** A loss was accepted, and later every disk was put back from before that. One controller returned with its disk of the lost history.
  Both others exited and asked for empty disks, which would have removed both copies of the present log.
- **Cause.** Acceptances were ordered by their epochs, which each history counts on its own. One heartbeat, or a register that the returning
  controller had seeded, sufficed to halt a controller.
- **Fix.** A controller exits when the acceptances of a majority exclude its log. If those of a minority do, the cluster stops, as it does for the
  same evidence on a gateway. A register of another history is restored from the majority's logs, whatever it has accepted.
- **Test.** `test_acceptance_in_a_lost_history_does_not_halt_the_present_majority` in `test_lost_commits.py`.
- **Cost.** A controller of a lost history that hears no majority logs the cause and waits, where it used to exit. That caused
  [two regressions](bug-empty-controller-completes-lost-majority.md).
- **Related.** [An acceptance without a later record](bug-register-acceptance-halts-majority.md) still halted the majority.

# Copies that stood in for a failed server stayed for ever

Found by a model testing the admin actions.

**How it showed.** After a server was down for 5 s, a server of another partition kept copies of all its snapshots. They exceeded
`snapshot_budget_mb`, and every later snapshot was refused.

**Cause.** Servers retain a snapshot's version for any partition, nothing deleted a surplus copy, and the budget counted it.

**Fix.** A copy outside its group no longer satisfies the plan unless its server is a chosen remote replica, so a returning server also
copies the snapshots that it missed. Once the regular servers have theirs, the desired state names the stand-in copy for deletion. The
budget ignores stand-in copies, so an outage neither refuses a snapshot nor deletes an automatic one.

**Test.** `StandInCopyTest` in `tests/simulation/health_test.cc` fails without the fix.

**Cost.** During an outage a stand-in server needs disk space beyond the budget, as before.

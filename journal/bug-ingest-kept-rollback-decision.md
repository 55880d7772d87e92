# A kept `--replay-undone` replayed a bad feed on a restored cluster

Found by a model testing the clients.

**How it showed.** The option stayed in a unit across a restore. After another rollback `ingest` refused at first, but learned the bad feed at a restart once the cluster had reached the option's version.

**Cause.** The option covered every rollback up to its version, and a restored cluster reuses versions.

**Fix.** It must equal the version of the last rollback, which the error now prints. Adding the cluster id would also exclude a rollback at exactly the same version, but would change the option's syntax for
every program that reads it from the error. A replay that 622ba7d2 began needs the newly printed value.

**Test.** `test_rollback_decision_covers_only_its_rollback`.

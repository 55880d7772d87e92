# Open: a server whose digest takes too long never rejoins

[scale.md](scale.md) saw it on real machines, and raised the allowance. A model reviewing the journal showed in simulation that the limit remains.

- **How it shows.** A restarted server that is silent for 6 s after each snapshot copied 10 snapshots in a minute, and stayed out of the view. Service continues without it.
- **Cause.** `StateSource` keeps the copied version for 3 s plus 100 ns a connection. The reader cannot renew that lease while it computes the digest, so its request for the next delta comes too late.
- **Limits of the evidence.** The simulation computes a digest in no time, so the test pauses the server instead. No real server has been seen to exceed the present allowance.
- **Why it is open.** The reader would have to compute the digest in slices, and renew the lease between them. No code was tried.
- **Test.** `KnownIssueTest.ServerWithASlowDigestNeverRejoins` in `tests/simulation/known_issues_test.cc` asserts the violation.

# Open: a server that misses a rollback drops the exported version

Found by a model testing archives and exports.

- **How it shows.** During an export, one of two replicas is paused for 10 s, and a rollback commits meanwhile. If the other replica then fails, the export ends with
  "no server of partition 0 holds the exported version". It writes nothing wrong, and can be repeated.
- **Cause.** A server that may hold undone steps loads the initial network before it copies a snapshot, and that discards its leases.
- **Why it is open.** It takes two faults and a rollback during one export. No fix was tried.
- **Test.** `KnownIssueTest.ServerThatMissesARollbackDropsTheExportedVersion` in `tests/simulation/export_test.cc` asserts the violation, beside a control without the rollback.

# A server whose digest took too long never rejoined

[scale.md](scale.md) saw it on real machines, and raised the allowance. A model reviewing the journal showed in simulation that the limit remained.

- **How it showed.** A restarted server whose digest took 6 s copied 10 snapshots in a minute, and stayed out of the view.
- **Cause.** `StateSource` kept the copied version for 3 s plus 100 ns a connection. The reader sent nothing while it computed the digest, so its request for the next delta came too late.
- **Fix.** The digest runs as a job, so the reader's event loop is free. It now asks for the empty end of the snapshot twice a second, which renews the lease. The allowance stays, for a reader whose digest takes all its cores.
  The source's memory limit still ends the lease of a reader whose job hangs.
- **Test.** `RecoveryTest.ServerWithASlowDigestRejoinsAfterOneSnapshot` delays the job by 6 s, and fails without the fix. It replaces a test that paused the whole process
  for 6 s after every snapshot, which a digest does not do.
- **A pause after every snapshot.** A process that is paused that long loses its lease, and copies another snapshot (`ServerThatIsPausedBeyondItsLeaseRejoinsAfterAnotherSnapshot`).
  If that happens each time, it stayed out of the view until the pauses ended. The source cannot tell a paused reader
  from a dead one, and a lease holds the old values of every later step in its memory. So any lease must end, and a longer one only needs a longer pause.
- **Narrowed** by the [delta log](delta-log.md): the pause must now outlast what the log holds, which for 6 s needs a partition of a few megabytes at most.
- **Attempt.** With an expired lease kept for 60 s more, within the source's memory limit, that server rejoined. But every reader that dies during a copy then holds up to that limit
  on a healthy source for a minute, and `StateSourceTest.ReleasesTheVersionOfAReaderThatStaysSilent` failed. It was not kept: a server with such pauses would leave the view at the next one.
- **Fixed later.** The reader asks for a longer lease only after a copy has failed to bring it into the view: 3 s more, then 9 s, and so on up to 381 s, within the source's spare memory.
  A reader that dies during its first copy therefore holds no more than before (`ServerThatIsPausedAfterEverySnapshotRejoinsWithALongerLease`).
- **Changed again**, since that doubling [also applied to slow readers](bug-slow-peer-doubles-its-lease.md).
- **Cost.** Two small messages a second during the digest. No real server has been seen to exceed the allowance.

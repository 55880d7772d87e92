# A controller of a lost history answered producer queries

Found by a model testing the core under partial partitions.

- **How it showed.** After an accepted loss, a controller returned that reached the gateways, but not the other controllers. Producer queries got 503
  until the new history reached the lost one's last version, and then listed 10 lost batches as applied.
- **Cause.** A query named only a version number. Row key queries, the start of an export and log reads had the same gap.
- **Fix.** These requests carry the version and epoch id that the gateway has seen, and a controller of another history does not answer.
  The applied batch table is also not read before the history check has passed. That check alone would miss a controller that never restarted.
- **Tests.** `LostCommitsTest.IsolatedControllerOfALostHistoryAnswersNoQuery` and `HistoryGuardTest.VersionIsInTheHistoryIfTheLogHasReachedItsEpoch`.
- **Cost.** About 15 bytes for each request. `archive` cannot read a controller that has no record of the present epoch yet, and reads the others.

# A commit token from before the last 16 elections was not checked

A model testing the fix for lost commits found it.

**How it showed.** Every data directory was put back, and the cluster was restarted 16 times. A client that had seen a lost commit was then served.

**Cause.** A record lists only 16 epochs, and an earlier version passed. The controllers had the same gap for a node that returned with an old record.

**Fix.** The applied batch table keeps the last 10,000 epochs. A gateway fetches them when an older token arrives, and refuses a token that precedes even those.
Exports carry the table, so a resize no longer needs its own file of the lineage.

Refusing every token beyond the 16 epochs would have been simpler, but would fail a correct client that was idle or cut off during a series of elections.

**Tests.** `test_client_notices_the_loss_after_many_elections` in `test_lost_commits.py`, which also has such an idle client, and
`HistoryGuardTest.ChecksAnOlderRecordByTheFullLineage`.

**Cost.** About 20 bytes for each election in the table and in exports, up to about 200 kB. The first old token on a gateway waits for one query.

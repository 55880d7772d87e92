# A long batch committed on one replica, although two others scored

**Found by** `ThreeReplicaLongBatchTest.PausesInTurnStopNeitherScoresNorTheBatch`, once an unrelated change of messages had moved its commit to 7 ms before a pause.

**How it showed.** Two of three replicas had left the view during a long batch, and had returned to score. The batch committed on the third alone. That one then paused before the others had its delta, and no step committed for 1.4 s.

**Cause.** Only a server that follows a peer could join a preparation. A returned one already holds the base, and so follows none.

**Fix.** Returned servers join too. The same run now commits on all three, at the same time as before.

# Needless elections on slow disks

Found by a model that repeated `test_commits_go_on_when_every_fsync_becomes_slow` on cores that other work saturated.

**How it showed.** A batch took 12.6 to 20 s of the allowed 10 s, in 4 of 16 runs. Each of those runs had a [triggered election](bug-slow-fsync-stops-commits.md), which costs 3 to 6 s with fsyncs of 500 ms.

| Cause | Fix |
|---|---|
| etcd reports the term of its last applied entry. So the trigger missed an election by etcd's own timeout, and deposed the new leader 1.4 s later. etcd's log showed that in one run with longer pauses. | A new leader restarts the timeout, as a new term does. |
| The leader's controller counted as silent after 300 ms, whatever the disks. Some elections came after waits of 0.5 to 1.1 s, which only that rule allows. | That time is at least three fsyncs. |

**Measured.** With 500 ms fsyncs and six pauses of 0.6 s of the leader's controller, there were 3, 2 and 2 elections without the second fix, and none in three runs with it.
Three of the four failures already had the first fix. Ten runs with only the first fix and ten with both then passed side by side, so the effect on the test's failure rate is not shown.

**Tests.** `ElectionTriggerTest.NewLeaderRestartsTheTimeoutBeforeItsTermShows` and `SilenceTimeoutTest`.

**Cost.** With fsyncs of over 100 ms, a failed leader is replaced later: by 1.2 s with 500 ms. With 200 ms and one paused controller, another model measured a median score gap of 1.3 s instead of 0.8 s, in 55 to 60 pauses of each build.

**Still open.** With pauses of 2.6 s instead of 2 s and the first fix, the first batch took over 10 s in 1 of 24 runs. Commits of over 2 s also make the coordinator change, which costs 2 to 3 s more on such disks.

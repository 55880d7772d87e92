# Slow fsyncs stopped commits, and failover stayed slow afterwards

Found by a model testing the documented caveats. Three attempts failed, and the fourth fixed both halves.

**How it showed.** With every fsync of the controllers delayed by 500 ms, no batch was acknowledged for 30 to 35 s. After the disks had recovered, one paused controller
made versions up to 3.5 s old.

**Cause.** etcd's election timeout is chosen when a member starts, and cannot change. An election needs two fsyncs within it.

**First attempt: the slow failover.** A fix measured the disk every second, and replaced members with a long timeout one at a time. A pause then gave an age of at most 0.6 s.
It was undone, because a failure around a replacement [stopped the cluster](bug-member-replacement-loses-quorum.md). A restart of the controllers in turn shortens the timeouts.

**Second attempt: the stop itself.** Only new members can have a longer timeout, and a cold start needs about 35 fsyncs in a row. Starting it after 3 s instead of 13 s did not help:
in three runs no batch was acknowledged for 29, 39 and 47 s, the last two on a heavily loaded machine. From the new generation to the first vote alone took 17 s.
A timeout that is long from the start would slow every failover.

**A third attempt, not merged.** The controller sampled an fsync while its member had no leader or a long timeout. It then killed the member, checked that its log reached
the last applied index, and relaunched it on the same files with a fitting timeout. In one run each, a recovered disk got its 160 ms back after 2.4 s, without its vote for 0.14 s,
and the stop fell to 23 s. A relaunch on the slow disk took 10 to 15 s until the member served. That still fails the test, and it gives up the rule that no member is
ever restarted, on which the bootstrap protocol's safety rests. It needs a review and the fault tests first.

## The fix

etcd's timeout is at least 2 s, and `ElectionTrigger` starts elections by sending raft's `MsgTimeoutNow` to a member's peer port. No member restarts, and raft is safe whenever an election starts.
Only a controller that waits for a transaction acts, so an idle follower costs nothing. The fsyncs that the controllers then measure give the timeout, and serve as the pre-vote.

| Measure, on four busy cores | Before | After |
|---|---|---|
| Slowest of nine batches with 500 ms fsyncs, after each member was paused for 2 s | 30 s or more | 4.1 to 8.7 s in 18 runs |
| The same with pauses of 3 s, 6 runs | | 3.6 to 8.9 s |
| `consensus_benchmark 3 4`, one run each, median gap after a killed controller | 340 ms | 267 ms |
| After a paused etcd process beside a working controller | 322 ms | 663 ms, with a timeout of 480 ms that is now 320 ms |
| Commit gap of a loaded cluster in ten pauses, cuts and kills of one controller, one run each | 0.11 to 0.46 s, median 0.25 s | 0.11 to 0.54 s, median 0.33 s |
| Cold start | 561 ms | 727 ms |
| Rejoin until the member serves | 5.6 s | 9.3 s |

- **The rejoin is slower** if the learner's first proposal is lost, probably inside its snapshot. etcd repeats it after 5 s and two election timeouts. The member votes meanwhile, but its controller is not healthy.
  That is why the timeout is only 2 s. So fsyncs of over about a second still need a cold start.
- **A failed version** stopped commits for 18 s in one of two runs. The client repeated its write every 80 ms, which closed the open requests before their replies came, and a second controller interrupted the first one's
  election. Attempts now wait for one fsync, and a new term restarts every controller's timeout.
- **Found by reading.** A learner's controller hears of its promotion only once the member serves. It must count as a voter before that, or a failure in those 9 s would wait for etcd's own timeout.
- **Found by a model that read the fix.** A controller deferred for ever to a lower one that also waited. With five, that one may reach no majority. It now waits five times as long.
- **A new generation** is only asked for its first term. A second election could drop the founders' first proposals.
- **Rejected on paper.** Slowing a member's clock with `SIGSTOP` and `SIGCONT` needs no change to ordinary failover, but adds its period to every hop.
- **Upgrades.** A controller of 622ba7d2 starts no election, so members get the long timeout only when they start in cluster version 5.

## Elections beside a membership change

A model asked whether `MsgTimeoutNow` is safe for a member that has not applied a committed membership change. In etcd 3.4.23's `raft/raft.go`, only `MsgHup` checks for that, and `MsgTimeoutNow` does not.
We read the source and found no way to two leaders; nothing was run.

- `etcdserver/raft.go` sends a follower's or candidate's messages only after it has applied the membership changes among the same round's committed entries. Votes are counted by the configuration at their arrival.
  So an old configuration counts only if over 1 MB of committed entries, the limit of one round, precede the change.
- Any quorum of any configuration is a majority of the controllers, and each controller runs one member at a time. A successor is added only after the old member has ended, by an entry on a majority of the other controllers.
  If the old member voted for a candidate, one of the candidate's other voters, or the candidate, is in that majority. It then either refused that entry for its term, or has a longer log and refuses the vote.
- The argument needs the old member to have ended. A replaced machine that still runs is outside it, until it learns of its replacement or its certificate is revoked. That case also needs the backlog of 1 MB.

**Tests.** `ElectionTriggerTest` has the rules. `test_commits_go_on_when_every_fsync_becomes_slow` was an expected failure with a limit of 10 s for each batch, which the slowest run came close to.
It now also asserts that no member is replaced. `test_failover_does_not_wait_for_the_election_timeout_of_etcd` replaces the two tests that a timeout shortens.

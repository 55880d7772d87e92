# Slow fsyncs stopped commits, and failover stayed slow afterwards

Found by a model testing the documented caveats. Both halves are open.

**How it showed.** With every fsync of the controllers delayed by 500 ms, no batch was acknowledged for 30 to 35 s. After the disks had recovered, one paused controller
made versions up to 3.5 s old.

**Cause.** etcd's election timeout is chosen when a member starts, and cannot change. An election needs two fsyncs within it.

**Open: the slow failover.** A fix measured the disk every second, and replaced members with a long timeout one at a time. A pause then gave an age of at most 0.6 s.
It was undone, because a failure around a replacement [stopped the cluster](bug-member-replacement-loses-quorum.md). A restart of the controllers in turn shortens the timeouts.

**Open: the stop itself.** Only new members can have a longer timeout, and a cold start needs about 35 fsyncs in a row. Starting it after 3 s instead of 13 s did not help:
in three runs no batch was acknowledged for 29, 39 and 47 s, the last two on a heavily loaded machine. From the new generation to the first vote alone took 17 s.
A timeout that is long from the start would slow every failover.

**A third attempt, not merged.** The controller sampled an fsync while its member had no leader or a long timeout. It then killed the member, checked that its log reached
the last applied index, and relaunched it on the same files with a fitting timeout. In one run each, a recovered disk got its 160 ms back after 2.4 s, without its vote for 0.14 s,
and the stop fell to 23 s. A relaunch on the slow disk took 10 to 15 s until the member served. That still fails the test, and it gives up the rule that no member is
ever restarted, on which the bootstrap protocol's safety rests. It needs a review and the fault tests first.

An untried option keeps every timeout long, and lets the controllers start elections by sending raft's `MsgTimeoutNow` to a peer port. No member would restart.

**Tests.** `test_members_shorten_their_election_timeout_after_slow_disks_recover` and `test_commits_go_on_when_every_fsync_becomes_slow` are expected failures.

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
Restarting a member on its own files with another timeout was rejected untried: the bootstrap protocol is safe only because no member is ever restarted.

**Tests.** `test_members_shorten_their_election_timeout_after_slow_disks_recover` and `test_commits_go_on_when_every_fsync_becomes_slow` are expected failures.

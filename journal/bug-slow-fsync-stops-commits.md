# Slow fsyncs stopped commits, and failover stayed slow afterwards

Found by a model testing the documented caveats. The second half is fixed, and the first is open.

**How it showed.** With every fsync of the controllers delayed by 500 ms, no batch was acknowledged for 30 to 35 s. After the disks had recovered, one paused controller
made versions up to 3.5 s old.

**Cause.** etcd's election timeout is chosen when a member starts, and cannot change. An election needs two fsyncs within it.

**Fix of the slow failover.** A member with a long timeout measures the disk every second, and is replaced when a third of it suffices: one at a time, the raft leader last, and
only while all members work. That took 2 s for three members, and a pause then gave an age of at most 0.6 s.

The first attempt replaced them by index, and reported them as healthy meanwhile. A pause during that rejoin stopped commits for 10 s. Such a controller is now `lagging`.

**Open: the stop itself.** Only new members can have a longer timeout, and a cold start needs about 35 fsyncs in a row. Starting it after 3 s instead of 13 s did not help:
in three runs no batch was acknowledged for 29, 39 and 47 s, the last two on a heavily loaded machine. From the new generation to the first vote alone took 17 s.
A timeout that is long from the start would slow every failover.

**Tests.** `test_members_shorten_their_election_timeout_after_slow_disks_recover` fails on d6211c7. `test_commits_go_on_when_every_fsync_becomes_slow` is an expected failure.

**Cost.** Three fsyncs a second while the timeout is 500 ms or more. During each replacement, three controllers tolerate no other failure.

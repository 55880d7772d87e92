# Scores returned late after a cut between the last two controllers

Found by a model that repeated cuts of about 20 s while one controller was down.

- **How it showed.** One cut in 18 took 5.5 s until the first score, and most took 17 to 50 s on overloaded cores.
- **Cause.** etcd's connections were in TCP backoff, with 13 s until the next retransmission. The nodes' own links give up after 2 s without an acknowledgement, and dial again.
- **Fix.** When another controller becomes reachable again, a controller copies its member's sockets with `pidfd_getfd`, and resets those that are retransmitting. etcd then dials again.
- **Measured.** 24 cuts of 8 to 25 s, eight clusters at once on four busy cores, both with [controllers that start the elections](bug-slow-fsync-stops-commits.md). Without the reset, the slowest three took 4.8, 5.8 and 8.3 s. With it, the slowest took 2.4 s.
- **Rejected on paper.** `SOCK_DESTROY` needs `CAP_NET_ADMIN`, and a member is never restarted.
- **Test.** `test_end_of_a_cut_resets_the_connections_of_etcd` runs in CI, and the former expected failure is a manual test. The first checks the reset and not the delay. A version that looked for sockets in backoff also passed without the fix.
- **Limit.** Where the kernel or a sandbox refuses that call, the controller warns once, and the delay remains.

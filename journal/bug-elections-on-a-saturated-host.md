# Triggered elections prolonged the waits on a saturated host

Found by a model that traced one failure of `test_flood_of_duplicates`, at a load average near 70 on 32 cores.

**How it showed.** Two commits in a row took 1 s in etcd, with three [triggered elections](bug-slow-fsync-stops-commits.md) among them, and 113 scores got `stale_version`. No node had failed.
Of eight more runs, four at a time on four cores, four met a stall of the whole machine and four passed, so they did not tell cause from effect. So we paused each etcd member for 50 to 300 ms after every 4 ms, for 15 s, under the fault tests' load.

| Build | Runs | Elections | Longest version gap, s | Runs that refused scores | Cold starts |
|---|---|---|---|---|---|
| Before | 9 | 9 to 19 | 1.5 to 11.6 | 8 | 3 |
| No trigger at all | 3 | 0 | 0.7 to 1.3 | 1 | 0 |
| The median of three response times | 3 | 0, 0, 3 | 0.9 to 5.9 | 1 | 1 |
| And their peak for 500 ms | 6 | 0 | 0.8 to 1.4 | 2 | 0 |
| And a cap, and none before the member serves (chosen) | 3 | 0, 0, 1 | 0.7 to 0.9 | 0 | 0 |

The machine's load varied between the rows. Three runs of the first row ran beside the last row's.

**Cause.** The trigger's timeout followed the disks and the links, but not the members' own speed. With fast disks it was 320 ms, an election of slow members took longer, and the next one displaced it.

**Fix.** Each controller adds its member's response time to the fsync time that it reports. That is the time of a status request, which needs neither the disk nor a peer. The timeout follows a majority's value,
so a leader that alone is paused or slow is replaced as soon as before.

- The cap of 200 ms gives about etcd's own timeout. Without it, a long pause of two members would also set the register client's timeout for an attempt.
- A new member votes for seconds before it answers status requests, so it counts as fast until then.

**Not taken.** A longer timeout whenever the leader's member answers would keep a very slow leader. One that follows the last transactions would miss the first slow one.

**Test.** `test_stall_of_every_etcd_member_causes_no_early_election`.

**Cost.** A leader that fails while a second member is slow is replaced after up to 2 s. Single pauses cost no more: with one each second, two commits took 0.35 to 0.92 s before and 0.52 to 0.99 s after, with medians of 0.6 s, in one run each.

**Limit.** A host that delays every commit by a second still gets scores refused, as the row without a trigger shows.

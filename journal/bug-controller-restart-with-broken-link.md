# Controllers did not recover although enough of them were healthy

This covers `controller-restart-with-broken-link`, `hung-disk-blocks-cold-start`, `requested-cold-start-stops-majority`, `broken-link-removes-healthy-voter` and
`coordinator-without-etcd-keeps-role`. Models testing histories, disk faults and the core found them. In each, commits stopped until the fault ended, and no data was lost.

| How it showed | Cause | Fix |
|---|---|---|
| A restart while the link between the other two controllers was broken | Two members that could not commit counted as a majority, so nobody proposed a cold start. | A member reports a stall, and then does not count. |
| A restarted controller that could not reach controller-0 never voted | Only the lowest voter admitted, and only the raft leader sends the log. | The lowest voter that reaches it admits it, and the leader hands its role to that voter. |
| A hung disk on controller-0 blocked a cold start of five | The others deferred to it without a timeout. | It stops offering to propose after 2 s, or three times its last disk operation. A fixed timeout would let slow disks preempt each other for ever. |
| A restart beside a failed rejoin stopped three healthy members | With a vacancy no voter may be removed, and etcd refuses a second member at one address. The only step left was a cold start. | The old member gets an unusable address, and is removed after its successor's promotion. |
| One broken link to the raft leader cost one of five votes | A stalled member was replaced whenever a cold start was possible. | A voter is replaced only if its controller reaches all others. |
| A coordinator whose etcd ports were blocked kept its role | Its heartbeats prevented every pre-vote. | After 2 s without an outcome, they no longer claim the role. It does not resign, so nothing changes if nobody reaches etcd. |

The status also said `running` throughout. It now says `blocked` once the version is 2 s old.

The first attempt defined a stall as 3 s without a transaction, checked every 500 ms. With slow disks those checks competed with commits, and a leader that still
worked could be given up. So the short timeout applies only to a member without a leader.

**Tests.** `test_controller_recovery.py` has a case for each row.

**Cost.** A majority without a raft leader now starts cold after 3 s, and no longer after 13 s.
A link that is broken only for etcd's ports, between two of five controllers, still costs a vote.

# One flipped bit in one etcd database destroyed the cluster

Found by a model testing disk faults.

**How it showed.** After `down`, one bit of a bucket name or key was flipped in controller-0's database. Every controller then exited at every start with
"etcd is at version 0, behind the committed version 30". The two good copies had been replaced by then.

**Cause.** A copy's raft position comes from the checksummed WAL, and its value from a database without checksums. A missing key read as "never written".
The seed was the first copy at the highest position, and nothing could raise etcd to the logs afterwards.

**Fix.**
- Copies are ordered by revision before position. Damage that hides writes now makes a copy old, which the quorum allows for.
- A version above that of the WAL entry which wrote the value counts as damage. So does a zeroed sector in any WAL file but the last.
- A controller that finds etcd behind its log writes the log's newest record to it. That also starts a cluster which the last release left in that state.
- With `--accept-bare-majority`, any number of damaged copies count as empty.

Rejected: calling a copy damaged if its WAL has a write for a later version than the database's. A coordinator that returns after a real loss sends exactly
that to healthy members, and all copies would have counted as damaged. In the last WAL file a zeroed sector still reads as a torn write, so that copy is merely old.

**Tests.** `test_damaged_etcd.py`; five of its seven cases fail on d6211c7, and the other two are damage that it already handled. `disk_format_test.cc` and
`election_test.cc` have the parts.

**Cost.** Nothing on the commit path. A restored register skips 1,000 epochs.

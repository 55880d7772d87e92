# Lost commits were forgotten, never noticed, or hidden from clients

This covers `lost-commits-stop-forgotten`, `old-controller-disks-lose-batches`, `bare-majority-loses-batches`, `lost-commits-runbook-reuses-versions` and
`restored-directory-reuses-versions`. All were found by a model testing the documented caveats.

**How they showed.** A healthy cluster had 5 of 15 acknowledged batches after a restart of every node, after an old and an empty controller disk, or after
`--accept-bare-majority`. After the runbook, or with a data directory that was put back, one cluster id and version gave two scores.

**Cause.** Evidence of a commit, and the stop itself, were in memory only. The remedy was to delete that evidence, so nothing recorded the fork. A client had
no way to say what it had seen, beyond a version number that empty steps soon reach.

**Fix.** One mechanism, described under [History check](../docs/protocol.md#history-check):
- Servers and gateways append each record id to a file, and report it after a restart.
- Controllers store the evidence of a loss, not a verdict. The stop therefore ends by itself if a controller returns with the commits.
- `--accept-lost-commits ID` writes a new public cluster id to etcd. It names the old id, so a forgotten option accepts no second loss.
  Its epoch is above all lost ones, which lets a node that returns at any later time tell what to give up.
- Responses carry a commit token, and both clients return it.

| Rejected | Reason |
|---|---|
| A gateway syncs before each acknowledgement | Its disk could then stop training. The rows are gone either way, and the client's token covers the last 100 ms. |
| A new id for every `--accept-bare-majority` | Clients would resend although nothing was lost. The stored evidence tells which case it is. |
| A client's token stops the cluster | Any holder of a score token could stop it. The gateway refuses that client, and logs a warning. |
| A running gateway changes its id | Versions are held in every connection and queue. It starts again within its process instead. |
| Servers delete lost checkpoints | They may be all that is left of the model, so they are renamed. |

A resize with `up` starts an empty log, so it writes the public id into the cluster file. A test of the fix found [five more bugs](bug-leftover-option-accepts-second-loss.md).

**Not covered.** A client that sent no token could not notice that every directory was put back. [Birth times](bug-restored-directory-reuses-versions.md) later fixed that.
[gRPC](bug-grpc-has-no-commit-token.md) and [older tokens](bug-old-commit-token-unchecked.md) were fixed later.

**Tests.** `test_lost_commits.py`, whose eight new cases fail on d6211c7, and which follows the runbook. `witness_file_test.cc` and `commit_token_test.cc` have parts.
The simulation's `StopLastsUntilAllControllersRestart` asserted the bug, and now asserts that the stop stays.

Three scripts pass unchanged. The runbook's script was rerun with the option in place of deleting files, and that of the restored directory with a client that returns the token. Both hold.

**Cost.** An append for each record and up to 10 fsyncs a second on each gateway, and one on each server. A header of about 55 bytes in each direction, and a lock for each request.
Throughput was not measured. The log has format 4, and the value in etcd format 2.

# Starting etcd members whose disks may be old

## Problem

In a prototype, etcd 3.4.23 silently lost 100 acknowledged records when one disk was rolled back, one
member lagged and the leader was down. A node cannot detect its own rollback, so something outside
etcd must decide when a member may vote. docs/protocol.md has the resulting protocol.

## Options for a cold start

Only the last was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| Restart a bare majority that includes the freshest log, commit, then admit the rest (worked 3 of 3 times in the prototype) | The restarted members must share a raft configuration. After a crash during a rejoin they need not: one disk has a removed voter, another a half-added learner. Members at new addresses cannot be reached, and changing an address needs a quorum. |
| `--force-new-cluster` on the freshest disk, then grow by learners | It drops entries beyond the stored commit index, which can be behind an acknowledgement. The freshest disk may be a learner's or a removed member's. While the cluster grows, writes are on too few disks, so clients must be fenced. |
| A new cluster for every rejoin too | Simplest, but each controller restart would stop commits. |
| Read the value from the stopped disks, agree on it as in Paxos, and seed a new cluster | Chosen. No membership history survives, and the first start, new addresses and interrupted rejoins are all the same case. |

The cost is about 550 lines that depend on etcd's WAL and bbolt formats. etcd's own reader cannot be
used, because a member serves no client before it has a quorum.

## Rejoin

With five controllers, two concurrent removals would leave three voters. A write would then be on
two disks, and a cold start from four could miss it. etcd's member removal has no precondition, and
its limit of one learner is no lock, because a delayed removal can land after that learner is gone.
A key that names the only removable member closes the race.

Removing before adding keeps the peer URL free, so a member needs two ports instead of the
prototype's changing peer port.

A learner first joined through etcd's `--initial-cluster`. etcd then resolves every member's name and
retries a failure for 30 s, so one deleted DNS record blocked every rejoin. A longer stall timeout
would not help, because etcd exits after those 30 s. IP addresses in the peer URLs do not match the
issued certificates. Removing the dead member first would leave too few voters. So the gate writes the
learner's WAL too, with its ids and no entry. etcd treats that as a restart, and learns the leader's
URL from the leader's first request.

## Measurements

A shared 32-core virtual machine with load averages of 30 to 100, loopback, one disk.
In the [benchmark](#measurements-1), commits take about 5 ms, a paused or killed leader costs about
250 ms (worst 369 ms), and a cold start takes 0.5 s with three controllers and 1 s with five.

| Experiment | Result |
|---|---|
| Gate and membership policy over a model of etcd: 10,000 seeds each for 3 and 5 controllers, 4 rounds of crashes, pauses, one-way cuts, old and empty disks | No lost write; every round recovered unaided. With `accept_bare_majority` the same check finds a lost write. |
| Real processes, two writers, 150 rounds of 1 to 6 faults each for 3 and 5 controllers | 60,057 writes in 700 s; none lost, and every round recovered unaided. |
| Three members and six busy loops on two cores, no raised priority, 45 commits/s for 40 s | No election; slowest commit 80 ms. The members used 15 s of CPU together. |
| 5 KB values at about 48 commits/s for 4 minutes | The database stayed at 7.5 MB. A member has about 10 threads. |
| Every fsync delayed by 500 ms with strace, from the start | First commit after 22 s, then about one a second, with no further election. |
| The same delay imposed on a running cluster | No commit at the 160 ms election timeout. The stall check replaced the members, and commits resumed after about 40 s. |
| A full tmpfs | The warning names the file and `No space left on device`. |

## Surprises and mistakes

- The first reader skipped WAL files that the database had already applied. A follower can apply
  entries before it logs them, so just after etcd starts a new file, an intact disk could report
  position 0 and lose to a lagging one. Found by review; the reader now falls back to all files.
- A missing state file first counted as an empty disk, which would have let a single controller
  bootstrap over its data. It now counts as damage if a member directory exists.
- With five controllers some rejoins take almost 6 s instead of 0.9 s. The learner's first proposal,
  which publishes its name, is lost, and etcd retries after a fixed 5.3 s. Commits continue, so this
  was left alone.
- etcd 3.4.23 is used with TLS 1.2, so its client lowers the minimum version on its own context. The
  JSON gateway works with client certificates.

## Not done

- A member with a long election timeout is not replaced when the disk becomes fast again.
- No test drops unsynced writes under a real etcd. Partly written WAL records have a unit test only.

## Settings and measurements as of dd71d737

### Rejoin

The lowest working voter that reaches a stopped controller is the **reconfiguration leader**. For a stopped controller it marks the
old member in the etcd key `removal`, removes it, and adds a learner. It then sends an admission that
names the controller's token. The controller starts the learner, and reports its old copy until the learner's is newer. The
reconfiguration leader promotes it. A raft leader that does not reach the learner hands its role to a voter that does. If a failed rejoin has left
a vacancy, no voter may be removed, so the old member is **retired**: it gives up its address, and is removed after the promotion. Each step is derived from etcd's member list, so any voter can continue after a
crash. Where no safe step exists, the reconfiguration leader requests a cold start. A working majority
stops for it only after enough controllers have answered a report from after that decision.

### Client

A compare-and-swap is one `POST /v3/kv/txn` to the raft leader over a kept-alive connection. The
revision is the seed's plus the key's version. Values are limited to 1.5 MB, which holds a record with the largest admin state.

An operation makes up to four attempts. After a timeout the next goes to a follower, and the earlier
attempts stay open. The timeout is 80 ms, or twice the lowest of the last four latencies if that is
more.

### Member process

| Item | Setting |
|---|---|
| Ports | Two consecutive ones: client, then peer |
| Security | With credentials, both ports require a certificate of the cluster's authority (TLS 1.2). Without, only loopback is accepted |
| Binary | `../libexec/etcd` or `../bin/etcd` relative to the executable, else `PATH`. Only 3.4.23 and later 3.4 releases are accepted |
| Lifetime | Killed by the kernel when the controller ends. It inherits no environment variable |
| Priority | Nice -10 where permitted; `GOMAXPROCS=2` |
| Election timeout | 160 ms, or 5 x (fsync + round trip) as measured when the member starts if that is more; at most 10 s |
| Stalls | A member is stalled after 2 s + 5 election timeouts without a leader, or 10 s + 20 without a transaction. In the second case it is replaced, if its controller reaches all others |
| Compaction | Every 10 s |
| Disk | 130 MB at first, plus up to two more 64 MB WAL files |

If all disks or links become slower than the election timeout, commits stop until the members are
replaced with a longer one, in a cold start of about 35 fsyncs in a row. A member keeps its timeout, so failover stays
slower after the cause has gone, until you [restart the controllers in turn](../docs/operations.md#restart-in-turn). Once its member has ended, a controller deletes
the WAL file that etcd has only preallocated. If its disk is still full, it cannot store a promise, and does not count toward a cold start.

### Measurements

`build/bin/consensus_benchmark 3 6` and `consensus_benchmark 5 5`: values of 2 KB, loopback, one
shared disk, on a 32-core virtual machine that was also running builds. Median / maximum, in ms:

| | 3 controllers | 5 controllers |
|---|---|---|
| Commit | 5.1 / 59 (p99 16) | 4.7 / 29 (p99 17) |
| Longest gap while each member in turn is paused | 247 / 327 | 248 / 331 |
| Longest gap while each controller in turn is killed | 282 / 346 | 239 / 369 |
| Longest gap during a rejoin | 25 / 55 | 33 / 65 |
| Rejoin | 612 / 967 | 898 / 5,957 |
| Cold start until the first commit | 513 / 526 | 999 / 1,051 |

For a longer fault test:

```
NEUROCUT_FAULT_ROUNDS=150 NEUROCUT_FAULT_SEED=7 build/bin/consensus_test --gtest_filter='*RandomFaults*'
```

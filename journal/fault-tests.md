# Fault tests on real processes

## Problem

The simulation runs the protocol code, but not etcd, the start gate, TCP, TLS or the file system. The
real-process tests must kill nodes at exact stages of a step that lasts 20 ms, with no test switches in
the product.

## Holding a stage

| Option | Verdict |
|---|---|
| Fail points in the product | Rejected: the tested binary would differ from the shipped one, or ship with them. |
| Pause etcd or a server, then kill | Not built. It holds "before the commit write", but cannot separate that from "after it", or let half of the servers apply a step. |
| Watch files and status | Used for checkpoints: poll every 0.2 ms for `incomplete-*`, pause the server, and check that the file is still there. |
| A proxy that decodes frames and etcd requests | Chosen. The only primitive is "drop and record". A dropped etcd write can be posted later, and etcd's reply tells whether it landed. |

`node --listen` lets a node advertise the proxy's address and listen on another. Links between servers
bypass the proxy, which keeps 400 servers within what Python can forward.

`verify` needs all training to come from `bench`. To send one batch through two gateways at once, an HTTP
proxy duplicates the requests of `bench`, rather than a second client writing its own history.

## Bugs found

1. **A coordinator that could only send committed a step in its own zone.** It found the other servers
   silent, removed them, staged the step on its own model replica, and its write still reached etcd over
   the working direction. The successor's servers lacked that state, waited 3 s, and recovered from a
   checkpoint: a gap of 4.0 s and 1,048 of 5,594 scores refused. The first guess was a disk stall,
   because another case showed the same 4,003 ms. The simulation missed it because its register answers
   only a controller with links in both directions. After an exclusion the coordinator now commits only
   once it has heard a majority again: gaps of 0.5 to 0.8 s. The nftables case hit it by chance, so a proxy
   case now forces it, and fails on the old binary.
2. **Interrupted benchmarks** were treated as if they had run their scheduled time: the rates and the gap
   were wrong, and `verify` required the learning check after 30 s.
3. **Ctrl-C drained for only 3 s.** The first 30-minute run used a binary from before that fix. It ended
   with 322 open batches, and verified only up to second 1,785.
4. **A valid exchange frame was refused as malformed**, in one of three runs with 400 partitions. The parcel
   parser required a payload byte for each record, but a saturated neuron that is active in many rows packs
   into about 3 bits. Every attempt at the step failed, and the cluster stood still for the test's 120 s. The
   cause was found by reading the code, and a unit test covers it. Nothing ended such a loop, so
   failing steps are now bisected. Refusing the whole step was rejected, since clients resend all of it.
   A batch that hangs a pass instead of causing an error is found only after six attempts for each split.

## Mistakes in the tests

- The first workload (fan-out 80, 200 scores and 1,000 rows a second) took 1.4 cores for each cluster.
  Seven at once on a saturated machine refused scores with no fault active. It cannot fit 2 cores beside
  the proxy, so the default became fan-out 10, 50 scores and 600 rows. No assertion changed.
- `nice` did not help: with `sched_autogroup_enabled`, it ranks only the processes of one session.
  At a load average of 110, six clusters in one session still failed 5 of 59 cases with refused scores,
  after commit gaps of over 2 s. The same cases pass one at a time on 2 cores of that machine.
- "Drop the next commit write" could select the repetition of a write that had already been delivered.
  It now skips the first version that it sees.
- A 10-minute soak on the light model passed everything but `learning` (0.09768 against 0.09743 for
  logistic regression), which `verify` checks from 5 minutes on. Such runs now use the default shape.
- The first overload model took about 1 s for a single batch, which no step size can help.

## Review of the tests that changed after they failed

An independent review ran the original forms, on 4 cores of a busy machine.

| Change | Original form | Verdict |
|---|---|---|
| Lighter workload | With 2 cores for each cluster, 54 of 59 cases passed, and 5 stopped at their start on the TLS cache bug below. With a simulation on the same cores, 2 of 8 refused scores. | It hid no broken promise, but it flattered the figures: with one server paused or slow, gaps were 0.6 to 1.8 s instead of 0.3 to 0.4 s. Restored wherever a pytest worker has 4 cores. The case with 400 servers keeps the light model, and was not rerun. |
| Overload model | Not recorded. Fan-out 1,000 comes close. At 1,600 scores and 800 rows a second, 3 of 4 runs had a gap of 2.2 to 2.9 s, and refused 7% to 17% of the scores as `stale_version`. | **It hid a product fault**, since fixed ([overload-freshness.md](overload-freshness.md)). A step of 900 rows is discarded after a second, and the next one takes another. Retrying with a single batch did not cure it (2 of 3 runs). |
| `drop_next_commit` | With a lost reply forced, the first write seen is a repetition of one that has landed, and etcd rightly refuses it. | The test was wrong. The skipped interleaving now has a case of its own. |
| Soak model | 10 minutes and 86 faults on the light model passed every check, `learning` included. | Sound. That model is too close to logistic regression for the check, and the replacement is heavier. |
| `is_running` | etcd's port was still bound after 10 of 15 kills by the old condition, and after none by the new, at most 49 ms later. | The harness was wrong: the process had not ended. |
| Simulated lasting outage | No failure in 1,000 seeds, nor in 4,700 with full disks as the only fault. The failing seed was not recorded. | The recorded cause, two of three controllers down, is beyond the limits. But the change also removed every other overlap. The outage now waits only for a controller's full disk. |

Checks that were missing, or could not fail:

- **Link ports** were sent an HTTP request, which a node ignores whatever the certificate. A binary that
  accepted clients without one passed. The test now sends a handshake, and compares its ports with `ss`.
- **Scoring never had to resume** in a case that allows refusals. Now every gateway must serve a score.
- **A paused owner** was rarely inside a step, so a binary that accepted stale gradients and deltas passed.
  The proxy now delivers them into the next attempt, which must commit. That binary fails.
- **Memory** was checked only in a soak of 15 minutes or more. Over 100 steps a server now may grow by 25%;
  it grows by 3%, and by 58% if it keeps every version. A first draft put the full workload on a single
  server, and met the overload fault above; the case uses the common layout.
- No case removed one increment from a chain, loaded the checkpoint after an interrupted one, or replayed
  from repaired logs alone.
- The client cached TLS contexts by path, and pytest reuses the path of a removed directory.

Four light clusters on 4 cores that other programs also used refused scores in 7 of 81 case runs.

`test_200_of_400_owners` once failed because the commit write that it holds back no longer took effect. The logs were lost. We suppose that
the redials to 200 killed servers delayed the proxy's heartbeats, and that a new coordinator correctly fenced off the write: dropping the heartbeats
for 0.5 s fails the same assertion. The test now also holds back successors' claims (7673102), and passes with that drop. This changes its message
schedule and none of its assertions. A second reader found it as strict.

It failed on that assertion once more, again without logs. Two races were left. The rule against claims started up to 50 ms after the write was held, and the held write
could already have been fenced off, or be a late repetition of a delivered one. `hold_next_commit` now selects a write only if no write for its etcd version has been
delivered, and drops all others for that version from the same instant. With the test's thread delayed until a successor claims, the old test fails and the new one delivers
its write. Our first two reproductions, with delays of 1 and 1.5 s, showed nothing: a commit is overdue only after 2 s.

## Gateway memory

It rose from 29 to 44 MB in the first 30-minute run, which looked like a leak. In a later run, a preloaded
library logged `mallinfo2` every 10 s. Allocated bytes went from 3 MB to 10 MB while the machine was saturated,
and back to 5 MB at the end. The resident size stayed at its peak of 38 MB from minute 8 on, because nodes
tell glibc to keep freed memory.

## Draining a gateway

Restarting both gateways failed 2 to 15 open scores. With the drain, none of 42,318 and 44,744 failed in two
runs of four restarts at 3,000 scores a second. A gRPC channel over both gateways fails without it, and not with it.

| Option | Verdict |
|---|---|
| Stop reading at the signal | Not built: every request that is pipelined during one score's latency would need a resend. |
| `Connection: close` once all input is answered, or after a second | Chosen. Only the requests in transit need a resend. |
| An unsolicited 408 before closing an idle connection | Not built: a client may pass it on as a response. |
| `bench` resends after any lost connection | Rejected: it would hide the failures of a killed gateway. It resends only behind `Connection: close`, and closes its idle connections once a gateway refuses a new one. |

## Busy hosts

The commit point, pause and torn step cases ran with 8 pytest workers and 8 busy loops on 6 cores, and 6 of 22
failed. We first blamed the shared disk, but an `fdatasync` every 0.1 s beside them never took 0.3 s. The
coordinator now logs the phases of each gap over 1 s, which showed up to 8.3 s inside the etcd write.

| Cause | Change |
|---|---|
| The proxy's thread carries every link. One turn of its loop waited up to 2.6 s for a core. | It runs at nice -15. |
| An etcd operation expires after 320 ms, and dropped its later replies. Its timeout follows the fastest recent reply, so under varying delay each retry expired too. | The retry of a write inherits its open attempts. Exponential backoff was not built: it would lengthen a failover. |
| `bench` failed scores as `no_connection` during its first TLS handshakes. | They wait, and count as late. |

With all three, the same cases passed. The changes were not measured separately.

## Latency in the 30-minute run

Two runs of the release verified but failed the latency check. In one (9b8233e), score p50 was 4.4, 1.9 and 4.4 ms by thirds,
while other work ran on the machine. The question was whether the cluster ages.

We ran the release twice more, each time alone on a six-core virtual machine, and sampled steal time and CPU time each minute. Both
runs passed.

| | Seed 1 | Seed 2 |
|---|---|---|
| Score p50 by thirds, ms | 1.9, 2.1, 2.0 | 1.5, 1.5, 1.5 |
| Acknowledgement p99 by thirds, ms | 41, 43, 41 | 29, 27, 28 |
| Range of the p50 of a minute, ms | 1.6 to 3.1 | 1.2 to 1.9 |
| Its correlation with steal time | 0.97 | 0.67 |
| With the servers' CPU time for a row | 0.61 | 0.79 |
| With the cluster's age | 0.03 | 0.02 |

So the latency follows the host's load, and not the age. A new cluster beside the old one in the last minute had a p50 of 2.1 and 1.4 ms
against 2.7 and 1.9 ms. It had no TLS, namespaces or faults, so that comparison is weak. The check is unchanged.

## Open

- `bench` closes a training connection that is silent for 5 s and resends all its batches, which adds
  load to a cluster that is already behind.
- With about half a core for each cluster, three cases still fail. The gateway drain (3,000 scores a second) gets
  `overloaded`, and the limit then sheds up to 90% without restoring the latency. The small socket buffers and the
  replaced zone get `stale_version`, as attempts take 1 to 1.7 s. The attempt timeout is three times the typical
  duration, so a split can come too late for freshness. All three pass alone on 2 cores.
  On be53d452, with one core for each cluster on a busy machine, all three passed in each of four runs. With half a core, the drain failed in eight of eight runs, and the small buffers had not
  finished when the runs were ended after 200 s. CI gives each cluster four cores, and neither retries these cases nor allows them a refused score.

## Measurements of 69433d9 and 8edea9c

One run of each case on 69433d9, most with 2 partitions of 3 replicas in three zones, 3 controllers, 2 gateways, a network of
5,000 neurons, 200 scores and 1,000 training rows a second. Eight cases ran at once on a 32-core virtual machine, where other
work kept the load average at 30 to 70. A large network takes longer to copy and to replay.

The gap is the longest time in which clients saw no new version.
A score misses if it is late, from 50 ms, or fails. Recovery runs from the end of the fault until every
node is healthy. A row for several variants has the highest value of each column.

| Target | Required | Goal | Measured |
|---|---|---|---|
| Gap when one node is paused or killed | 1 s | 400 ms | 200 to 517 ms, and up to 834 ms [on 400 servers](../docs/performance.md#400-servers) |
| Scores refused when one server or controller is paused or killed | 0 | 0 | 0 |
| A server rejoins with an empty disk | 10 s | 5 s | 0.5 s; at most 6.1 s under [random faults](#random-faults); 11.5 s [on 400 servers](../docs/performance.md#faults) |
| Serving again after every process is killed | 30 s | 10 s | 1.8 s, at far less than the base load |
| At three times a passing load: on-time scores, as a share of that load | 80% | 95% | See [Overload](../docs/failures.md#overload) |
| In that overload: requests answered or refused within 100 ms | 99% | 99.9% | See [Overload](../docs/failures.md#overload) |

| Area | Case | Gap, ms | Late | Failed | Scores | Recovery, s |
|---|---|---|---|---|---|---|
| Servers | Paused for 2 s | 360 | 0 | 0 | 1,154 | 0.4 |
| | Paused for 20 s | 337 | 0 | 0 | 4,848 | 0.8 |
| | An owner paused within a step, at two stages | 395 | 17 | 0 | 2,857 | 0.3 |
| | Runs 10 ms in every 100 | 805 | 1 | 0 | 1,952 | 0.4 |
| | Paused for half of every second | 396 | 14 | 0 | 2,346 | 0.8 |
| | Killed | 200 | 1 | 0 | 853 | 0.5 |
| Torn steps | 3 of 6 owners killed after preparing, during the commit write, or after half have applied the step | 321 | 45 | 0 | 801 | 0.6 |
| | The same with 6 partitions of 1 replica | 1,239 | 250 | 0 | 833 | 1.3 |
| | The same with 200 of 400 owners, at 2 scores a second | 13,560 | 16 | 171 | 187 | 17.3 |
| Coordinator | Paused for 2 s | 366 | 7 | 0 | 1,058 | 0.4 |
| | Killed | 268 | 1 | 0 | 1,040 | 0.7 |
| | Killed before the commit write | 517 | 16 | 0 | 1,228 | 0.8 |
| | Killed after the commit write | 336 | 6 | 0 | 1,000 | 0.8 |
| | Killed before the acknowledgement | 302 | 4 | 0 | 1,225 | 0.8 |
| | A commit write loses its reply, or lands late at three stages | 374 | 15 | 0 | 1,033 | 0.2 |
| Every process | Killed | 1,594 | 125 | 203 | 2,820 | 1.8 |
| | Killed during a checkpoint, the restore and the replay | 1,703 | 370 | 557 | 2,367 | 2.0 |
| Empty or old disks | A server | 246 | 3 | 0 | 1,208 | 0.5 |
| | A controller | 473 | 30 | 0 | 1,418 | 0.6 |
| | Every controller wiped in turn, and the recovery after that | 991 | 429 | 153 | 1,387 | 2.7 |
| | A controller, while another lags by 100 records and the third is down for 11 s | 12,037 | 17 | 2,414 | 5,020 | 1.2 |
| Lost copies | A group is killed | 2,357 | 19 | 508 | 3,030 | 0.5 |
| | A zone and its gateway are replaced at other addresses | 271 | 0 | 4 | 1,820 | 1.2 |
| | 4 of 6 servers are killed, with 1 of 3 or 2 of 5 controllers | 477 | 32 | 0 | 1,008 | 1.5 |
| | Every process killed, and one zone wiped | 3,062 | 369 | 577 | 1,990 | 2.7 |
| | Both checkpoint replicas wiped in turn, then every process killed | 1,326 | 469 | 185 | 5,666 | 2.1 |
| Cuts, both ways and each way in turn | A gateway | 239 | 121 | 227 | 3,674 | 0.9 |
| | The coordinator | 756 | 93 | 0 | 3,047 | 1.0 |
| | The coordinator's zone, with a gateway | 668 | 69 | 151 | 4,421 | 1.1 |
| | 4 of 6 servers | 337 | 11 | 0 | 2,852 | 1.3 |
| | 2 of 3 controllers, for about 4 s | 4,295 | 36 | 2,652 | 4,065 | 2.0 |
| | A group, for about 4 s | 4,258 | 175 | 2,349 | 4,202 | 1.9 |
| Partial faults | The coordinator reaches only a replica that other zones cannot use | 1,046 | 165 | 54 | 1,391 | 0.5 |
| | A replay while the coordinator's disk hangs | 1,886 | 389 | 273 | 1,540 | 0.3 |
| Version order | Gateways paused in turn, wall clocks wrong by up to 300 days and jumping | 380 | 200 | 0 | 3,151 | |
| Full or damaged disks | A server's disk is full | 1,165 | 209 | 0 | 1,012 | 1.2 |
| | A controller's disk is full | 375 | 0 | 0 | 1,032 | 0.9 |
| | Every controller's log corrupted, and every process killed | 2,835 | 8 | 926 | 2,780 | 4.5 |
| | 2 of 3 checkpoint copies corrupted, truncated, incomplete or reordered, and every process killed | 1,447 | 335 | 214 | 1,598 | 2.2 |
| Load and restarts | Flood of duplicates | 322 | 304 | 0 | 2,329 | |
| | Flood of rows over the work limit | 327 | 17 | 0 | 2,181 | |
| | Up to three times the capacity, with all servers on one core | 1,185 | 60,105 | 242,232 | 386,221 | |
| | The same with a fan-out of 1,000 | 904 | 5,187 | 54,172 | 106,752 | |
| | Every node restarted in turn | 514 | 2 | 0 | 4,192 | 0.6 |
| | Every gateway restarted twice, at 3,000 scores a second | 209 | 557 | 0 | 38,578 | 0.5 |
| Faults known from other systems | Socket buffers of 16 KiB, and a server wiped | 360 | 3 | 0 | 1,162 | 0.4 |
| | Memory must not grow with the version count | 255 | 4 | 0 | 4,046 | |

### Random faults

`bench/faults/soak` runs `examples/small.toml` with 1,000 scores and 1,000 training rows a second, and
starts a fault about every 7 s: a pause, kill, empty disk, old disk or cut of one node, a cut of a zone, or
a kill of a group or of two controllers. One node of each role is never killed, so that a leak shows. The
median of each figure in the last third may exceed that of the second third by 25%.

Two runs of 8edea9c, each alone on a six-core virtual machine for 30 minutes, had 288 and 292 faults. Both passed these checks and
every check of `verify`. The longest recovery took 6.1 s.

| Median, in each run | First third | Second | Last |
|---|---|---|---|
| Server memory, MB | 267, 229 | 261, 234 | 233, 245 |
| Controller memory, MB | 25, 24 | 27, 27 | 29, 28 |
| Gateway memory, MB | 30, 29 | 31, 31 | 31, 32 |
| Server disk, MB | 49, 48 | 62, 62 | 73, 64 |
| Controller disk, MB | 131, 131 | 131, 131 | 131, 131 |
| Active hidden neurons | 203, 203 | 202, 201 | 202, 201 |
| Score p50, ms | 1.9, 1.9 | 2.0, 1.9 | 2.0, 1.9 |
| Acknowledgement p99, ms | 50, 47 | 45, 44 | 48, 45 |

Nodes keep freed memory, so these sizes are those of the worst backlog so far. A run of 5 to 25 minutes may
fail the `learning` check: this model pulls ahead of logistic regression only after about 1.4 million rows.

### Method

The cases run real processes under `neurocut bench` and end with `neurocut verify`. They assert promises
and progress, never speed. With 4 cores for each pytest worker they use fan-out 80, 200 scores and 1,000
rows a second; with fewer, fan-out 10, 50 scores and 600 rows, which needs one idle core. Cuts use network
namespaces with nftables, and full disks a tmpfs; those cases are skipped without root. The case
with 400 servers needs 16 cores.

For exact stages, a proxy decodes the messages between nodes and to etcd, and drops the selected ones. It
can deliver a dropped commit write later. Links between servers, which carry training passes, bypass it by default. Kills do not drop unsynced writes; `tests/simulation` covers that.

## The independent checker on 29 machines

One run of `tests/promises/record_history.py` used 7 partitions x 6 replicas on 29 machines in three zones, with two clients. Its five minutes had real
power losses (of a zone, of every machine, and again during the recovery), two-way and one-way partitions, pauses,
a wiped zone and clocks that were wrong by up to 400 days. No rule was violated in 76,120 scoring responses and 27,633
acknowledgements, and service stopped only for faults that [failures.md](../docs/failures.md) says stop it.

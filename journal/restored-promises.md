# Dropped promises, contradictions, and bugs that the docs gave as limits

**Problem.** A model compared the docs of `d6211c7` and `622ba7d2`. Shortened pages had lost promises, 15 statements contradicted others, and some bugs appeared only as advice.
CI also passed with skipped tests. Another model checked each item against the code and the tests of this release. A promise was restored only after its test had passed.

## Weakened promises

"New" marks a test that was added for it.

| Promise | Outcome | Test |
|---|---|---|
| One failed node: no commit gap of 1 s, no refused score | Restored. Simulated gaps were 50 to 176 ms in 24 cases. Real ones were 171 to 278 ms in five cases on three busy cores, without a refusal. | `AvailabilityTest`; `GatewayFailureTest`, new |
| An empty server rejoins in 10 s; scores return 30 s after every process is killed | Restored for partitions of the benchmark's size; the old page too said that larger ones take longer. The slowest of 32 simulated recoveries took 4.1 s, and real ones 0.8 and 2.5 s. An aged partition of 250 million connections needs 16.9 s. | `RecoveryTimeTest`, new |
| Never a wrong score | Restored. Undetected memory errors are known issues again. | `BitFlipTest` |
| Service continues "whatever else has failed" | Restored. The open outages are known issues. | `availability_test.cc` |
| `is_fresh` is false within 2 s | Restored | `LivenessChecker::CheckStatus` |
| The producer of a failing batch is refused for 10 s | Restored | `ProducerOfAFailingBatchIsRefusedForTenSeconds`, new |
| A step that changes a corrupt cell does not commit | Restored, and it also holds for a read | `BitFlipTest` |
| The soak's last third is at most 25% above its second | Restored | `bench/faults/soak` |
| 80% and 99% are required in an overload | Restored, with the goals. The cases that miss them have rows. | `SuddenTripleLoadIsServedOrRefusedInTime` |
| A backfill refuses no live batch; a burst may have 20,000 rows | Restored for one producer id or one connection. Hundreds of ids are a known issue. | `BackfillIsRefusedBeforeItReachesTheLog`, `batch_queue_test.cc` |
| The producer of a row over the work limit is throttled | Restored | `ProducerOfARejectedBatchHasOneBatchInEachStepForTenSeconds`, new |
| gRPC's `Watch` sends each change | Restored | `GrpcHealthWatchReportsEachChangeAndEndsWithADrain` |
| An export keeps each `applied_version`, and gives the same results | Restored | `test_cluster_continues_identically_from_an_export` |
| `up --detach` returns with healthy nodes | Restored, with the old exception for a degraded recovery | `test_incomparable_node.py` |
| NumPy agrees within 1e-5 | Restored for the default network. [No bound holds](bug-float64-tolerance-ten-layers.md) for all weights. | `test_numpy_example_matches_served_scores` |
| The load that passes on one machine and on 400 | Not restored: these are the first known issues | |
| The accuracy figures | They had been measured again | |

These stay as they are, because the behaviour was changed on purpose:

| Old wording | Why |
|---|---|
| A changed file, another format or a new `--producer-id` trains again or is skipped without ids | That relearned or lost rows. `train` now refuses what it cannot prove. |
| An expired resend is a duplicate | That acknowledged other content. |
| Metadata is kept for ever | Only a sender that brings other metadata replaces it. |
| A row without fields gets a score | Only a model with required fields refuses it. |
| 429 at 1.6 times the latency target; readiness fails in an overload | The first belonged to an admission that [refused scores in vain](queue-delay.md), and the second made proxies remove working gateways. |
| Every response has the cluster id | A gateway sends no id that it has not confirmed. |
| Scoring goes on in every rollback | Only `--allow-downtime` stops it. |
| Archive files may be deleted by hand; every request is safe for a proxy to resend | Both lost data or gave false refusals. |
| A resize needs twice the export's size | It needs three times, and a mount point gets a refusal before any change. |
| Bad batches never stop commits; damaged log blocks are repaired | The old pages already excepted a batch that hangs servers. The three small files are not in the log. |

## Lost clauses

All are restored.

| Clause | Test |
|---|---|
| A failed checkpoint write stops no server | `test_full_server_disk` |
| `--accept-bare-majority` waits 5 s, and covers one start | `BootstrapProtocolTest`, with a new assertion; `BareMajorityAppliesToOneColdStartOnly` |
| A message over 512 MiB; slow name lookups | `DeliversMessageAboveFrameLimit`; `test_name_lookups.py` |
| A flooding connection is overtaken, which was still stated; bulk connections take turns | `OneConnectionOffersTwiceTheCapacity`; `BulkFairnessTest`, new |
| A forwarding gateway scores itself if its peer is silent | `GatewayForwardsOnlyWhileItIsSlowerThanPeersThatAnswer` |
| A large body delays no small request. It does delay other large ones, which is a known issue. | `costly_body_test.cc` |
| At most 64 crosses; at most 8 dots in a key | `WritesAtMost64Crosses`, new; `RefusesDeeplyDottedKeys` |
| `--watch` outlasts an outage; 5 minutes of charts; the page's policy and token | `test_monitoring.py`, with new assertions; `PageNeedsNoTokenAndExemptsNoOtherPath` |
| Import errors name neurons or lines; neuron ids never change | `NamesTheLineOrTheNeuronsOfAnError`; `test_export_keeps_the_neuron_ids_of_an_import`, new |
| An export's lease ends after 90 s | `LeaseEndsNinetySecondsAfterTheLastRequest`, new |
| Restart delays; nodes end with the supervisor, and etcd with its controller | `test_launcher.py`, with new assertions; `EndsWithItsParentThread` |
| The warning on a majority in one zone; the directory lock | `test_deployment.py` |

## Contradictions

| Subject | Now |
|---|---|
| Where the exceptions are listed | The README names its limits and the known issues, and its limits include two bad controller disks. |
| Memory errors within the fault model; omitted batches (two items) | Known issues, which failures.md names at its start |
| Old cluster files | Both pages name the command that a secured one needs. |
| An empty row | It gets a score unless a field is required. |
| `ok-to-stop` | It checks only that enough nodes are healthy, so it suits restarts that keep the disks. |
| Exit code 0 of `train` | Overlapping files had been fixed. Rounded ids are linked. |
| One healthy server a group suffices | The promise stays, and the start of its page names the known issues as exceptions. |
| Failing servers refuse no valid batch | The changelog links to the open case. |
| No request delays others' scores | The promise stays, and the export is a known issue. A first version put the export into the promise, which a reviewing model rightly called a weakening. |
| An interrupted admin action | Both pages give the bounds: about a second, and for a delayed request 20 s or the next action. |
| Undone rows | Consumers do not replay them, and a new run of `train` does. |
| Each known issue has a test | See below. The README no longer says "each". |
| `1.50` | The table says that it needs a `decimal` field. |
| 263 or 268 million neurons | The planner's limit, and the format's |

## Limits and advice that were bugs

Each now has a row. None was fixed.

| Bug | Evidence | What a fix needs |
|---|---|---|
| A memory error that keeps its checksum; a bit flip after the last check | `fault_model_test.cc` | Computing everything twice; [the attempt](bug-bit-flip-wrong-scores.md) failed |
| A first batch is hardly learned | A logit gap of 0.09 instead of 3.3 | A new version of the arithmetic |
| Clients accept a replaced gateway's certificate | `neurocut status` sent its token to one | A revocation list for every client |
| etcd is open to local users with a hand-written cluster file without credentials | Another user wrote a key | Keys that the controllers of such a file share |
| A lossy zone with most servers | 290 to 799 of 1,500 scores refused in six seeds | A judge of loss that does not count servers |
| Admin actions on a gateway that does not reach the coordinator | Fails on one of three gateways in each of eight seeds | A relay, as batches have |
| An overload of the gateways' links | `simulate_load --load 24` had 2% of the scores on time and 67% of the replies within 100 ms, also after 5 s. [An earlier build](queue-delay.md#results) had 29% and 91%. | The cause is unknown, and was not bisected. |
| The default network falls behind logistic regression | 0.2% to 0.3% worse from 0.7 to 1.6 million rows, with `examples/small.toml` | A new version of the defaults |

A wrong guess: a lossy zone with most servers, but without the coordinator, refused no score in 100 seeds at a loss of 20%. At 40% it did in two of six.

These remain limits, because the system cannot tell them from correct use, or a refusal is the safe answer: restores without a trace, float32 rounding, time in transit, two bad controller disks,
a node that lies, training that stops while one of two domains is down, a CSV file that is cut at a line's end, a rarely absent field that vanishes, and a consumer group that two clusters share.

Of the rows without a test, a refused `pidfd_getfd` and the parsing of similar bodies now have one. Two rows need 400 machines, and `--score-rate` needs other processors.
`scripts/check_docs.py` found no missing test, no unlisted expected failure and no broken link before these changes. It is not in CI, so a later edit of the docs can break a link unnoticed.

## Tolerated failures

| Failure | Outcome |
|---|---|
| Skipped tests | `.ci/run` fails on a skip in pytest or GoogleTest, so it needs root. Only the case that needs 16 cores may be skipped, so that a small machine can pass. `test_skips_fail_only_with_fail_on_skip` checks the first. |
| Long runs of the independent checker | The note is removed. Seeds 19 and 20, which [had failed](partial-partitions.md), and seed 7 passed with disk images, in 22, 36 and 40 rounds, and broke no rule. Each ran once, and a seed does not fix the coordinator. |
| Soaks of 5 to 25 minutes | The note on the `learning` check is removed, and the soak is unchanged. That check passed in all three runs below, the last by only 0.1%, so the defaults' deficit can still fail it. |

The soaks ran on three cores of a machine at a load of 60 to 170. **Both longer ones failed the growth check,** which is now a known issue. No run had idle cores.

| Build | Seconds, seed | Faults | `verify` | Second third, and last |
|---|---|---|---|---|
| 948487aa | 310, 1 | 40 | Passed | Not checked at this length |
| 948487aa, beside other tests on the same cores | 930, 2 | 122 | Passed | Score p50 4.7 and 8.1 ms; acknowledgement p99 217 and 320 ms |
| 7807a1ad, beside other tests in its first third | 930, 2 | 122 | Passed | Acknowledgement p99 102 and 170 ms; 26 and 39 descriptors on a controller |

The latencies were higher in the first third than in the second, so they probably follow the machine's load. The descriptors fit the etcd client, which keeps up to 16 idle connections after a stall. Neither cause was confirmed.

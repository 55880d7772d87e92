# What grows with the cluster and with the network

Runs on 1,000 machines are costly, so 1,000 server processes were first run on one busy 32-core machine. All figures are
single runs.

## Idle clusters

`bench/partition/cluster_size.py examples/small.toml --partitions 40 --replicas R --gateways 4`

| Servers | 120 | 400 | 1,000 |
|---|---|---|---|
| CPU seconds of a node until the cluster is ready | 0.28 | 0.30 | 0.34 |
| The same with `--secure` | 0.42 | 0.54 | 0.97 |
| Connections of a server: median, maximum | 16, 17 | 20, 56 | 26, 126 |
| Connections of a gateway | 23 | 63 | 163 |
| Connections of a controller | 128 | 408 | 1,008 |
| Messages a second that a server sends | 10 | 3.8 | 2.5 |
| Messages a second that the coordinator sends, and about as many received | 1,348 | 1,354 | 1,357 |
| Messages a second that a gateway sends | 49 | 49 | 49 |
| kB a second that the coordinator sends | 127 | 254 | 488 |
| CPU of the coordinator | 14% | 15% | 19% |
| Private MiB of a server, and of the coordinator | 10, 2.5 | 10.5, 3.6 | 11.5, 6.8 |

- Before the roster limited the open links, a server had 42 connections at 120 servers and 126 at 400. Only a trainer's
  still grow with the replica count.
- Only controllers are connected to every server. With TLS, two thirds of their CPU time during the start of 1,000 servers
  was in libcrypto; this machine's OpenSSL configuration prefers P-384.
- A record has about one byte for each server, and travels in every heartbeat and version reply.
- `/v1/status` has 256 kB at 1,000 servers. Every load process read it once a second; now only the first does.
- Each node kept about 11 MiB from the threshold calibration, and a stand-in server at 48 partitions a median of 107 MiB
  of read buffers, because freed memory is retained for the passes. Both are now released.

With 1,000 servers, 4,000 training rows and 100 scores a second, the coordinator sent 1,760 and received 1,970 messages a
second. Killing 50 servers at once left a longest version gap of 0.85 s, and `verify` passed.

## Large networks

`build/bin/model_load MODEL PARTITION_COUNT PARTITION`, for the last partition. The network of 2 billion neurons is `examples/large.toml`
with ten times the neurons and communities again.

| Neurons | Partitions | Connections of the partition | Load and digest, CPU s | Memory, MiB | Peak while loading, MiB |
|---|---|---|---|---|---|
| 200 million | 48 | 322 million | 23 + 7 | 2,983 | 3,196 |
| 200 million | 44 | 351 million | 22 + 8 | 3,230 | 3,444 |
| 200 million | 40 | 388 million | 22 + 7 | 3,537 | 3,730 |
| 2 billion | 40 | 3,837 million | 326 + 118 | 35,036 | 36,206 |

The 32-bit cell index holds that last partition with 7% to spare. What did stop it was `init`: the network has 154.5
billion connections, not 150, which exceeded the limit of 4 billion parameters for the mean partition. The limit is now 4.1
billion.

Two clusters ran 15 s of light load and passed `verify`:

- **Ids near 2 billion:** `neurons = 2_000_000_000` and `layer_shares = [1, 1, 1, 1997]` in 2 partitions.
- **Connection indices above 2^31:** the stand-in with 36 million neurons in 1 partition.

## The large network on real machines

After a power loss of 44 x 3 one-core machines, one slow server copied a snapshot four times and did not
rejoin within the run. Its digest of 355 million connections took longer than the 20 ns a connection for which
the source kept that version, so each request for the next delta came too late. The source now allows 100 ns.
The run has not been repeated.

## Groups of 20 to 30 servers

`simulate_load --partitions 22 13 5 --replicas 21 24 32 --gateways 45 --load 6 --row-scale 24 --warmup-seconds 2 --seconds 2` has 934 servers. Each row is one run.
The simulator has mispredicted machines before, so the choice rests on the bytes: an owner sends its delta to every member, so it sends the group's whole delta times the members, divided by the owners.

| Variant | Busiest server sends, MB/s | Deltas, ms a step | Step, ms | Score p99, ms |
|---|---|---|---|---|
| At most 10 owners | 33 | 140 | 673 | 66 |
| **At most 24 owners** | 21 | 67 | 495 | 63 |
| 10 owners, and 31 + 18 + 7 partitions | 23 | 50 | 622, and a discarded attempt | 207 |

More owners exchange more gradient messages, which did not show: 21 ms a step against 20. The groups of 400 servers have at most ten trainers, so nothing changes there.
A fixed count of 24 was wrong for small steps, where it only doubles the messages: 192 local servers in groups of 32, overloaded on four cores, trained 110 rows a second with it and 320 with ten, in one run each.
So a group gets more than ten owners only while each has about 75 kB of delta. The simulated steps would then have about 21.
More partitions also shrink the deltas, but cost each gateway a quarter more messages.

Every controller runs the view policy about once a second, and it tested every pair of servers twice: 1.3 million tests on the thread that answers version reads. It now tests only the ends of broken links.
The busiest controller had 7,000 messages a second, most of them version reads, which grow with the gateways. 940 real processes did not fit the memory that we had for this check.

**Open segments.** A profile of that simulation, at 240,000 rows a second, showed real work that its cost model does not charge: after every event each controller looked up all segments of the open step, and the coordinator
also sorted the step's batches. The lookups took 10.5 CPU s on the five controllers in about four simulated seconds. The list is now kept, and looked up only until a heartbeat has confirmed it, and for each heartbeat. That takes 0.5 s,
in one run each, with identical simulated results. A real event loop handles several messages in an iteration, and so had less to gain.

Left alone: a gateway still links to every server, and needs about 30 s to warm up 940 links. A link scan dials 16 further peers for each node with a broken link, which could feed itself where new paths take seconds to open; we have not seen that.

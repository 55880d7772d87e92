# Preparing the full network for two replicas

`examples/full-size.toml` has 2 billion neurons and 155 billion connections. With one replica on 72 servers of 8 cores, e6a0ecc had a score p99 of 193 ms
beside training and refused 74% at 1x, while a server used 0.7 of its cores. A run on machines is costly, so its parts were first checked on one busy machine.

## One partition

`model_load examples/full-size.toml 70 PARTITION`, on four cores, one run each:

| Stage | Connections | Load and digest, CPU s | Memory, GB | Peak while loading, GB | Scrub without pacing, CPU s |
|---|---|---|---|---|---|
| 1 | 2,235 million | 230 + 19 | 22.6 | 22.5 | 18 |
| 2 | 2,242 million | 193 + 20 | 22.1 | 23.0 | 20 |
| 3 | 2,123 million | 134 + 20 | 21.1 | 21.3 | 18 |

`init` keeps the layer cut at every size that we tried from 124 to 200 servers. e6a0ecc had sliced every layer at 136. But `--partitions 60` still did, for 180 requests
in a pass, although the even slices lacked the default slack as well. A requested count now keeps a cut that leaves a tenth.

A real server with one partition of 2.5 billion connections held 23.9 GB after loading, and 24.6 GB after a minute at 1,000 rows a second, which is more than its share of 1x.
It wrote 50 MB in that minute, and completed a checkpoint every 10 s.

## Threads made small requests slower

A live request was split for all workers, down to four rows in a range. With 70 partitions a request has 0.1 ms of work or less, so it cost up to
seven wake-ups of workers and one of the node's thread, and its reply had seven lists for the gateway to merge. On a shared host each wake-up
[waits for the host](wakeup-delays.md). No earlier benchmark had both many partitions and many threads.

Now a range must have about a slice of work, which is estimated from the request's bytes and the stage's recent work for each byte. The node's thread finishes a live
request of one range itself, and wakes no worker for it. A fixed estimate from the partition's mean fan-out was rejected, because a dense layer exceeds it many times.

70 real servers of eight threads, with 2 million neurons, took 1,000 scores a second for 8 s. They shared four cores with other work, so their latencies mean nothing: the p50 was lower in two pairs and higher in one.
The builds alternated, and the later one also has a few unrelated changes. The two parts were not measured separately.

| All servers | Before | After |
|---|---|---|
| CPU s | 13.7, 12.8, 14.1 | 10.8, 10.1, 9.2 |
| Thousand voluntary context switches | 130, 111, 135 | 77, 64, 63 |

## The log outgrew its disk before the first trim

The log is trimmed only up to a checkpoint that a scrub has covered. A paced scan of such a partition has 70,000 slices 15 ms apart, so 18 minutes, and the log must hold
up to two scans. At 1x that is more than a controller's disk of 8 GiB, so by arithmetic batches would be refused from about the 23rd minute until the second scan ended. (A row takes 110 bytes.)
Now servers scan without pacing, once for each fallback, while the log has half of the size at which batches are refused. A faster pace at all times would cost every server CPU time,
although most controllers have the space.

## Not a problem

A checkpoint reads the whole bitmap of changed cells, in about 460 chunks, which by arithmetic takes 5 s at its pace. The four bitmaps of the line copies, 70 MB each,
were faulted in by the first four steps, and are now touched while loading.

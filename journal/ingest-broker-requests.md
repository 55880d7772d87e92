# Broker requests of `ingest` that neither block nor skip

## The problem

`ingest` ran its checks of a partition as blocking calls on its only thread, and trusted librdkafka to time out and to report each lost connection. Version 2.0.2 does neither:

| Its source shows | Effect |
|---|---|
| `rd_kafka_query_watermark_offsets` waits for its responses without a deadline. | One crashed broker stopped all partitions, the metrics and `SIGTERM`. |
| It keeps the error of the later response only, and returns low = high for a missing offset. | A new stream recorded all messages as deleted. |
| A leader change is handled inside the library. Leader epochs come in a later version. | A truncated log that had grown again was read from the old position. |
| An error is not reported if it equals the broker's previous one within 30 s, or if the connection was idle for 60 s. | The same after a repeated disconnect. |
| `rd_kafka_destroy` and `rd_kafka_consumer_close` have no timeout. | No exit after a topic was deleted. |

## Not blocking

| Option | Result |
|---|---|
| Only deadlines, through `rd_kafka_offsets_for_times` | Built first. The crash script passed, but took 27 s, since each attempt on a dead leader still stopped every partition for up to 10 s. |
| Queries that return "pending", and a check that starts again | Not built. The checks interleave broker and cluster queries in an order that prevents false errors, and a cached result breaks it. |
| A circuit breaker with a short timeout | Not built. It costs that timeout for each partition of a dead broker, and a slow broker needs a second, adaptive one. |
| A state machine for each check | Not built. Opening a partition takes about 12 dependent requests in four files. |
| Stackful coroutines (chosen) | The checks stay sequential code. A `BackgroundTask` has a thread, but runs only while the main loop waits for it, so nothing needs a lock. Boost.Context would have been a new dependency. |

A call that blocks in librdkafka runs on a detached thread, and the task waits for its result, so a cancellation does not wait for it. No handle is destroyed, so such a thread needs no ownership of one.
The process then exits without the earlier exit handlers, because OpenSSL's would free state that those threads use.

The join of labels is one task. No step is built while it is suspended, since its watermark may then be ahead of its other bounds. So a hung labels partition still holds training, as it must, and the hourly
expiry holds it for up to 10 s if a partition of the transactions has no working leader. Rows are merged by time, so the other partitions wait up to 5 s for the first attempt to open one, and not for later attempts.

A first version repeated a metadata request with growing timeouts, expecting another broker to get it. librdkafka prefers the broker that it used last, so a hung one got every attempt, and a test's healthy
partition stalled for 120 s. It had to open again because an error does not tell its broker, and so failed every cursor. A cursor now fails only if its own broker answers no fetch within 2 s of an error, and the
client for queries drops a connection after 10 s instead of 60.

## Not skipping

A cursor takes messages from one connection to one broker. It fails if a message has another broker id, if an interceptor sees a new handshake with its broker, if the topic was missing, or if the process was paused for
10 s. The partition then opens again and checks its read mark. That check is repeated after a cursor's first message, since the leader may change between the two.

Checking the mark before each batch would need no events, but costs a fetch of up to 1 MB for each partition and step. What the events miss is a leader that changes and changes back, with an unclean election and
without a lost connection, while the cursor's queue is full or during a shorter pause. Only leader epochs show that.

Kafka's sources confirm two assumptions that the scripted broker does not test. A new leader answers `LEADER_NOT_AVAILABLE` to an offset request until its high watermark has caught up, so a clean election does not look
like a truncation. The cleaner removes a keyed message only for a later one with its key, or as an expired tombstone.

## Cost

`bench/ingest/measure_ingest.py --discard --servers 1`, three alternating runs on four cores of a machine with a load average of 80 to 230. The new build also has the query of the model's fields before each step.

| Options | 622ba7d2 | Now |
|---|---|---|
| `--rows 20000` | 0.4 to 0.6 s | 0.7 s |
| `--rows 1000000` | 5.9 to 6.8 s | 6.0 to 7.1 s |
| The same at the highest load | 8.5 to 9.2 s | 10.6 to 11.5 s |
| That with `--partitions 100` | 18.5 to 20.5 s, 1.1 GB | 22.6 to 25.2 s, 1.2 to 1.5 GB |
| `--rows 500000 --labels 20000` | 8.2 to 9.0 s | 9.1 to 10.7 s |

Each partition has up to three threads that mostly sleep. More than 100 partitions in one process were not tried.

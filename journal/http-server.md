# The HTTP server

## Problem

Four times the base load is 100,000 single-row scoring requests a second with 48 named fields, plus
1,600 batches of 100 rows. A prototype with Beast's message classes and JSON reached 47,000 requests a
second on a core, and on the test network a packet costs about 70 microseconds of CPU. So the number of
packets matters most, and parsing second.

## Design

- One `io_context` for each thread. A new connection goes to the thread with the fewest.
- Pipelined requests run concurrently. Replies come back through an inbox that wakes the thread once
  for each burst; the thread stores them all, and then writes once to each connection.
- Beast's `basic_parser` fills reused strings. Its header limit does not cover the sum of many fields
  that arrive in pieces, chunk lines or trailers, so the wrapper counts those.
- simdjson's On Demand parser validates only what is visited. Every value goes through a strict
  reader, and a test compares 200,000 mutated requests with a second parser.
- The parser remembers which field followed each field, and compares the raw key with that guess. Any
  fixed order then needs no lookup of names, not only the model's order. Its gain was not measured alone.

## Keeping versions in order on a connection

Passes finish out of order, so a reply can be older than the one before it. Scoring only that request
again does not converge: it gets the newest version, which makes its successors too old, and under steady
load each repair causes the next. So one repair submits every unanswered score of the connection again,
in order, and drops the replies of the superseded calls. This was reasoned, not measured;
`neurocut_http_rescores_total` shows how often it happens.

## Measurements

`build/bin/http_benchmark`: one HTTP thread, plain TCP on loopback, 48 fields (656 bytes a request), no
cluster. The machine was an AMD EPYC with 32 virtual cores and a load average of 20 to 25 from other
work. Figures are the thread's CPU time for each request, in microseconds, over alternating runs.

| Variant | Score, 8 connections x 128 in flight | Batch of 100 rows |
|---|---|---|
| `std::sort` of each row's inputs | 7.74, 7.92, 7.37 | 390, 384, 417 |
| Rank sort with vector types first (chosen) | 6.65, 7.41, 6.89 | 301, 291, 276 |

Sorting 48 hashed neurons was the largest item in the profile. A first rank sort in plain loops took 333,
346 and 369 for a batch (against 416, 372 and 378), and was itself the largest item. It needed explicit vector
types.

The chosen variant served 119,000 to 142,000 scores a second on one thread. Without pipelining (256
connections, one request each) a score took 26.8, 28.3 and 27.0 microseconds.

Adding the figures up, four times the base load needs about 1.2 cores for HTTP on loopback when
clients pipeline. Small reads and TLS cost more: see the next sections.

## Printing float32

The shortest text of a float32 is only promised to parse back as a float32, and most clients parse a
float64 and then round it. That changes 7.038531e-26, so it gets nine digits. With that exception
handled, all 2,139,095,040 non-negative finite values were checked to survive the two roundings.

## Large bodies

A body was parsed in one piece on the serving thread. simdjson cannot pause, so a body over 256 KiB now goes
to a second thread, and only its own connection waits. One client sent 25 MiB bodies without a pause, and
another timed single scores on the same serving thread, in three alternating runs on a loaded machine:

| Parsing | Median, ms | 90th percentile, ms | Maximum, ms |
|---|---|---|---|
| On the serving thread | 6.4, 6.7, 6.6 | 319, 250, 269 | 452, 315, 343 |
| On a second thread (chosen) | 2.2, 1.9, 2.3 | 6.3, 5.8, 6.1 | 30, 33, 21 |

The serving thread still copies the body as it arrives.

## The whole path with TLS

`neurocut bench --load 1` ran against one gateway with one HTTP thread, TLS, 48 fields and a network with a
fan-out of 1, all on three cores. Other work on the machine (load average 80) changed the speed of a core by up
to a factor of two, so small differences mean little. Figures are cores, from `schedstat` over 5 s, in three
alternating runs. Each row adds one change to the row above.

| Change | `bench` | HTTP thread | Event loop |
|---|---|---|---|
| None | 0.27, 0.31, 0.32 | 0.44, 0.49, 0.49 | 0.21, 0.24, 0.27 |
| Word-wise key and escape tests, no second sort, branch-free varints and digits | 0.21, 0.29, 0.30 | 0.32, 0.41, 0.43 | 0.17, 0.26, 0.28 |
| The scores of one read are submitted together | 0.21, 0.26, 0.29 | 0.29, 0.37, 0.40 | 0.17, 0.23, 0.25 |
| The HTTP thread wakes after the last reply of a pass, not the first | 0.28, 0.26, 0.27 | 0.39, 0.36, 0.36 | 0.25, 0.23, 0.23 |

- The parts of the first change were not measured separately. The encoding of rows in blocks came later, and took
  back about half of its gain for a batch in `http_benchmark` (medians of six runs: 281, 184 and 216 microseconds).
- The second change cut the event loop's context switches by 18% to 29%.
- The third is within the noise for CPU. It was kept because it stops the replies of one pass from being split
  over several packets. The gateway received about 1,400 data packets a second from `bench`, and sent about 540.

Parsing batches of 100 rows on the second thread was considered and not built. With the gateway on its own core,
a health check on the serving thread had a p99 of 1.7, 2.3 and 2.1 ms when idle, and 2.7, 2.3 and 2.1 ms beside
400 batches a second.

## Left open

- The profile is flat: context switches are 12%, allocation about 10%, AES-GCM 8%, and no function of the
  gateway is above 7%.

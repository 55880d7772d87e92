# Bulk messages

## Problem

Segments share their links with version reads and heartbeats, and a valid batch can encode to over 200 MB ([the bug](bug-wide-batch-stops-scores.md)).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| 413 for a batch over some megabytes | Refuses batches that releases have applied. Many small batches still fill a slow link. |
| One batch in several segments | Changes the log, archives, trimming and replay. |
| A second connection for bulk data | Doubles handshakes and failure modes, and leaves the copies on the event loop. |
| Priorities on one connection | The last release already assembles fragments, also with other frames between them. So it needs no cluster version. |

## Design

- `MulticastBulk` carries segments, repairs of the log, routers' rows and reads of the log. Their frames leave only while no others wait, 64 KiB at a time. `TCP_NOTSENT_LOWAT` keeps the kernel's queue as short.
- A message from 512 KiB on is encoded one fragment at a time, from the sender's own copy. The receiver appends each fragment to the final field, and the disk job serializes and frees the segment.
- A segment from 8 MiB on is written to a temporary file, in parts that alternate with the log's other writes. It is then renamed to the next log file, which every release can read.
- Nothing is sent again while a link still holds it.
- A gateway passes about 4 MiB to its links at a time. The rest waits in a fair queue, where it can still be dropped. After 2 s of that, batches get 429.
- Large batches have a second such queue, and a byte limit of their own. A producer's batches keep their order across both, since `train` relies on it.
- The write of a large batch outlasts its request's 504, and a resend to that gateway continues it. At 50 Mbit/s, a batch of 4,000 rows then took 17 s. Without that, five attempts in 58 s got 504.

Gradients and deltas are not bulk messages. A step waits for them, and the limit on the kernel's queue would idle a link while its server computes.

## Measurements

On three cores of a busy machine. The wide batch has 10,000 rows of 3,240 inputs, beside 20 scores a second, in alternating runs:

| | Before | After |
|---|---|---|
| Slowest score, ms | 1,290; 1,950 | 9; 51 |
| Scores over 50 ms, of about 220 | 42; 68 | 0; 1 |
| Takeovers | 1; 1 | 0; 0 |

With the controllers' large writes delayed to 50 MB/s, 99 of 516 and 35 of 314 scores still failed while the segment was written in one piece. In parts, none of 671 and 324 did.
In the first of those two runs, 37 took over 50 ms, and the second had a takeover. Neither was traced; the machine was busy.

With the gateway's output limited to 100 Mbit/s by `tc tbf`, rows of 1,176 inputs, and a live producer of 2 rows; once each:

| Load for 8 s | Variant | Scores served | The load's batches | The live producer's |
|---|---|---|---|---|
| One producer, 2,000 rows | Before | 3 of 30 | None applied in 54 s | 504 |
| | After | All, p50 77 ms | 4 s each | Up to 0.7 s |
| 100 producers, 60 rows | Before | 2 of 32 | 10 applied, 493 got 504 | 504 |
| | A queue in the order of arrival | All, p50 146 ms | 174 applied, 78 got 504 | 8 s, or 504 |
| | A fair queue, whose clock is the last finish time | All | 168 applied, 15 got 504 | 8 s |
| | Its clock is the last start time | All, p50 229 ms | 155 applied, 13 got 504 | 0.9 to 2.1 s |

The first fair queue was a wrong guess: all 100 batches had the same finish time, so after the first of them each new batch came last.
Scores on a full link still wait in the network's own queue, and behind a frame of up to 512 KiB.

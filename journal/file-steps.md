# The speed of the file commands

## Problem

`train` took ten or more times as long as Vowpal Wabbit, and `draft` up to 12 s for 140 MB. `bench/files/time_files.py` timed
them on 10 cores of a 32-core virtual machine whose other cores were busy, where one run can take twice as long as the
next. Lists are alternating runs. [performance.md](../docs/performance.md#files) has the results.

## Where a step's time went

The first guesses were the client's parsing, its temporary copy of the rows and JSON. Together they were 2% of the time on
narrow rows, and 5% to 8% with 400 fields. A log of every message showed the 24 ms of a step with 100 rows, on the README's model
with three servers of one thread:

| Part | ms | Now |
|---|---|---|
| From the acknowledgement to the client's next segment | 1 | Overlaps the step before |
| Writing the segment | 1 to 2 | Overlaps the step before |
| Reading the rows back | 0.6 to 1.5 | |
| Forward and backward, on one server | 7.5 | On three servers |
| Encoding gradients, and the update, on that server | 4 | On three servers |
| Preparation, on every server | 4 | |
| etcd | 4 to 5 | |
| Writing the record to the log | 1.5 to 2 | Overlaps the next step |

So `train` takes the number of steps times their latency, and accuracy sets the number.

## Steps of an exact size

The rows in flight were the only limit on a step, so no rows could be sent ahead. With several batches in flight the first
reached the coordinator alone, and the two groups then alternated for the whole file: 300 rows in flight gave steps of 100 and 200.

| Option | Result |
|---|---|
| More rows in flight | Larger steps, which learn less. |
| Two groups in flight, which the client staggers | Once one step takes both, they stay together, and only a timer in the client could part them. Not built. |
| Start a step's passes while etcd commits its base | Would hide 4 ms, but servers promote a state when a pass names it. Not built. |
| A batch carries `max_step_rows`, and two steps' rows are in flight (chosen) | Below. |

The default step is 0.5 times the square root of the row count, where the rows in flight were 0.75 times. That keeps the log loss.

| File | Figure | Before | After |
|---|---|---|---|
| 20,000 generated rows, at a load average of 50 | Seconds | 11.6, 13.7, 9.5 | 4.0, 8.3, 7.5 |
| | Log loss | 0.2070 | 0.2070 |
| 200,000 generated rows, one run | Seconds; steps | 38.0; 1,332 | 28.8; 1,004 |
| | Log loss | 0.1879 | 0.1878 |
| The handbook's 1,754,155 payments, one server on shared cores, one run | Seconds; steps | 328; 3,964 | 307; 2,987 |
| | Log loss; AUC of the second half | 0.0210; 0.9495 | 0.0210; 0.9495 |

## Other changes

| Change | Measure | Before | After |
|---|---|---|---|
| Rows with a step limit do not lengthen the step interval, which had held a file to 33,000 rows a second | Seconds for 200,000 rows in steps of 1,500, with 2,000 neurons. The README's model is too slow on 10 cores to reach that limit. | 6.1, 6.1, 6.0 | 1.5, 1.7, 1.6 |
| A small step has passes of 32 rows or more, where it had 128, if the partitions are few | Seconds for 10,000 rows, 1 x 3. The servers use a fifth more CPU. | 1.64, 1.60, 1.67 | 1.39, 1.24, 1.31 |
| | 4 x 3 | 1.72, 1.65, 1.79 | 1.38, 1.36, 1.45 |
| | 4 x 1 | 1.45, 1.38, 1.47 | 1.05, 1.24, 1.17 |
| `score` parses replies with simdjson | User CPU seconds for 200,000 rows of 3 fields | 0.40, 0.33, 0.40 | 0.25, 0.20, 0.24 |
| The table reader predicts the next JSON key, and skips categories that are plainly canonical | The same for 49 fields, CSV | 1.27, 1.40, 1.37 | 1.05, 1.07, 1.17 |
| | JSON Lines | 1.76, 1.61, 1.65 | 1.17, 1.05, 1.15 |
| `draft` copies each column out of the sample once, on all cores; encodes only sampled rows; and formats no error for a text cell | Seconds for the handbook's 103 MB | 6.8, 5.4, 6.4 | 2.6, 2.0, 3.5 |
| | 20,000 rows of 401 fields | 9.0, 7.8, 3.8 | 1.2, 1.9, 1.2 |
| | 200,000 rows of 49 fields, JSON Lines | 10.2, 12.2, 9.2 | 1.9, 2.3, 2.1 |
| The Python client passes plain values through | CPU ms for 10,000 dicts of 49 fields, of which `json.dumps` takes 55 | 214, 321, 199 | 192, 128, 193 |
| It also converts a frame by column | The same rows as a frame | 471, 482, 434 | 175, 189, 281 |

The drafts of these files, and the output of `draft` and `score` for 95 damaged or respelled files, stayed the same.

## Failures

- **etcd's settings.** 250 steps of one row took 1.4 to 2.4 s by default, 1.4 to 2.2 s with `GOMAXPROCS` at 1 or 4, 1.3 to 2.3 s with
  `GOGC=800`, and 1.5 to 2.4 s with a backend commit each second.
- **gRPC and tensors** were expected to be slower than `/v1/score`. All three wait for the servers, and were left alone.

## The remaining gap

With rows sent ahead, about 4 ms remain between two steps, mostly in etcd. The sales reports' 158 steps take 0.7 s even with a
drafted model that has no sparse hidden layer, where Vowpal Wabbit takes 0.25 s and syncs nothing. Only an overlap of a step with its
predecessor's commit, or larger steps, can shorten that. The stand-in at 4 x 1 takes 15 ms for a step of 100 rows, as in the release;
that was not traced after these changes.

The rest is the model. For 100 rows of
three fields, Vowpal Wabbit changes at most 301 weights, and the README's network has 195 kB of gradients and a delta of 145 kB, which each replica
writes at random addresses.

# Pacing checkpoints

## Problem

Every writer started at the same moment and read a chunk every 2 ms. In two profiles at half the base load, those bursts held 10% of the scores,
and 46% and 97% of the slowest 1%.

## Options

| Option | Outcome |
|---|---|
| A fixed 10 ms between chunks | It helped in a prototype. But the 5 GB file of an aged partition has over 50,000 chunks, and would pin its version for nine minutes. |
| Spread the expected chunks over half the interval | Not built. The count is unknown for the first file, and the cursor is no measure of progress, because the neurons' cells are dense and come last. |
| Start at 20 ms, and halve that in each period of 2 s, down to 2 ms | Chosen. It needs no estimate: 140 chunks take 2 s, 430 take 4 s, and no file ends more than 5 s later than before. |
| Read chunks on a worker thread | Not built. A one-core server has none. |

The period is a fifth of the checkpoint interval, so short intervals behave as before. The writers of a group start a quarter of a period apart.
A checkpoint that a snapshot or an under-replicated partition waits for is not paced, and neither is one whose old versions take much memory.
A missing third copy is paced: on noisy hosts the writers change with every view, so it would make most checkpoints urgent.

The planner started a new checkpoint whenever a writer lacked the last one 2 s after the others. A writer with a full file is always that late,
so the others wrote increments back to back until it had finished. It now ignores a writer that is still busy.

## Results

Pacing alone, on one partition of 93 million connections with three one-thread replicas, at 1,500 scores and 1,000 rows a second. Three alternating runs of 40 s, on a busy machine:

| Score latency, ms | Unpaced | Paced |
|---|---|---|
| p99 | 6.0, 7.9, 5.1 | 5.0, 6.9, 5.1 |
| p99.9 | 9.5, 11.8, 9.2 | 7.7, 11.5, 9.7 |

That is within the noise. A score here meets one server, while on 40 partitions it waits for the slowest of many; that case was not measured.
The newest checkpoint's usual greatest age rose from 10.2 to 12.7 s, and reached 18.9 s once with full files.

# Gradient sums in a cached table

## Problem

Each thread summed its gradients in one hash table of up to 9 MB, sorted it in three passes over memory, and then the tables were
merged. With [whole requests on each worker](worker-threads.md), seven tables hold most parameters several times, and all servers sort at
the same moment. Growing a table took one call, which once blocked a server for 141 ms.

## Decision

The table stays at 512 KiB. When it is full, it is flushed into runs that are ordered by 512 bins of indices. After the passes, a thread
gathers a few bins from all runs, about 8,000 sums, and sorts and adds them in its second-level cache. Nothing is merged. After two
million flushed sums the table grows instead, so that a batch with many repeated parameters needs bounded memory. Growth, flushes and
sorts are all sliced.

Percent of all samples of a 32-core machine, for the stand-in as 4 x 3 at about 80,000 rows a second. Each is one profile, and the thread
counts differ.

| Functions | Large tables, 4 threads (70,000 rows) | Large tables, 7 threads | Runs, 4 threads |
|---|---|---|---|
| Inserting | 2.2 | 3.2 | 1.4 |
| Growing, collecting and flushing | 0.9 | 1.9 | 0.7 |
| Sorting | 1.0 | 2.1 | 0.5 |

Sorting and encoding went from 40 ms of a step to 22 on the largest partition.

On one thread of a Zen 5 core, whose third-level cache holds a whole table, there is no gain: `step_benchmark` gave 15.5 us a row for the
backward pass and 6.4 for encoding before, and 15.3 and 5.7 after, while its forward pass went from 62 to 59. Table limits from 256 KiB to
32 MiB did not differ beyond the noise, there or in the cluster. So the gain may come from the sort more than from the small table.

# Verifying a run from its clients' records

## Problem

A five-minute run at the base load has 12 million training rows and 7.5 million scores, each of about 12,000
connection visits. All of them must be recomputed on one machine, by code that is independent of the engine, also
for networks whose connections do not fit in that machine's memory.

## Decisions

**Steps come from acknowledgements, never from the training log.** Replaying the log would show only that the
cluster agrees with itself: a batch that was acknowledged and never logged would go unnoticed. The cost is that one
unresolved batch or one missing history makes the rest of the run uncheckable. `applied_rows` tells these cases
apart from wrong arithmetic, so it is a check of its own.

**Two timestamps for each score group are enough.** Version order and freshness both compare a reply time with a
later send time. The earliest reply and the latest request of a group are the strictest pair, so keeping only those
misses no violation.

**Connections are a write-back cache.** The options:

| Option | Memory | Cost |
|---|---|---|
| Keep every neuron's connections once modified | Tends to the whole network: most active neurons have a modified connection | None |
| Keep a table of modified weights, written on every update | 8 bytes or more for each modified weight, always | A second lookup for each update |
| Update in place, and compare with the generator on eviction (chosen) | 8 bytes for each modified weight of an evicted neuron | One more generation for each eviction of a modified neuron; nothing while the cache has room |

Only the chosen option was built; the table is reasoning, not measurement. Eviction is round-robin over neuron ids,
so that reads write no shared state.

**A rejected batch restarts the step's evaluation.** Tagging each gradient term with its batch would avoid the second
pass, but would enlarge every term for a case that is rare.

# With three replicas, accepted batches take twice the memory budget

A model that checked its record of requests against the promises found it. **It is open.** 622ba7d2 has it too.

**How it shows.** One partition of 37 million connections gets four batches of 240 rows. With three replicas all get 200, and each server grows by 1.2 to 1.4 GB, against a budget of 591 MB.
One replica answers 413 and grows by 563 MB. Batches of 10 rows take 498 MB.

**Cause.** Replicas divide the rows, so each gradient table fits, and steps come close to the [estimate](bug-large-batch-exceeds-server-memory.md) of 32 bytes for a change: here 553 MB. A trace of the resident memory and the heap at each phase showed four things that the estimate omits:

| Memory | MB |
|---|---|
| Freed heap that the allocator keeps, while the old values take new mappings | Up to 340 |
| The owner's gradients, which `ShardUpdater` holds until the attempt ends | Up to 150 |
| Large buffers during the exchange of deltas; by reading, the links' frames and their parsed copies | Up to 300 |
| The passes of the first batch, before any step | About 100 above the budget |

The peak came between a step's report and the next attempt's gradients, so the next passes probably overlap the last step's old values. That was not traced.
The finder also suspected `ShardRelay`, but it retains no message over 2 MiB.

**Tried.** One run each:

| Change | Growth of the three servers, MB |
|---|---|
| None | 1,165, 1,222, 1,399 |
| Destroying the updater once its delta is sent | 1,144, 1,184, 1,135 |
| That, and `malloc_trim` at each phase | 1,103, 1,079, 1,089 |

Neither comes near the budget, and both add work before the commit, so neither was kept. Doubling the estimate was not tried: it would refuse batches that are accepted now, and bound neither the passes nor the overlap.
A fix must charge the links' buffers and the passes to the attempt, and start no pass while the last step's old values fill the budget.

**Test.** `test_replicated_steps_stay_within_the_memory_budget`, an expected failure that CI omits.

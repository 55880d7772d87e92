# With three replicas, accepted batches take twice the memory budget

A model that checked its record of requests against the promises found it. **It is partly fixed.** 622ba7d2 has it too.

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

**Second attempt.** A trace of the heap and of the estimate at each phase and each dropped attempt showed other causes than the links' buffers. One run each, with each change added to the earlier ones:

| Change | Largest growth, MB |
|---|---|
| None | 1,203 |
| The budget counts retained gradients while they are computed, and beside the deltas. An attempt of over 128 MiB frees its updater, and trims the heap twice. | 806 |
| The step writer returns the pages of the merged records that it has used. They took 16 bytes a change, which the estimate omits. | 942; the preparation no longer set the peak, but repeated passes did |
| An attempt that retains over 128 MiB is repeated without retention, because its repeated passes go on during the preparation. | 783 |
| The passes' traces count if the history takes over an eighth of the budget. The attempt then waits, and is never refused for them. | 685, and 693 in a second run |

Raising the estimate to 40 bytes a change was rejected, since it refuses batches that were accepted. All four batches still get 200.

**What remains.** The peak is 17% above the budget. With two clusters on three cores, one server reached 751 MB in its first batch, and the test exceeded its tolerance of 25% in one run beside other tests.
Neither was traced. Without a history nothing limits the traces, which grow with a replica's share of the rows; a fix must limit the passes in flight by their memory. Idle line copies and freed heap are in no estimate either.

**Cost.** The four batches took 33 and 38 s, against 34 s, on a busy machine. An attempt that retains too much loses its first half second and its repeated passes. A trim blocks the server's thread; that was not measured.

**Tests.** `test_replicated_steps_stay_within_the_memory_budget`, which CI omits, now also requires status 200, and is an expected failure without any tolerance. `LargeStepIsIntactAlthoughItsRecordsAreReleased` guards the step writer.

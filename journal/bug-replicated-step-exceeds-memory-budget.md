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

**Second attempt,** commit 5ee750dd, which was reverted. A trace of the heap and of the estimate at each phase and each dropped attempt showed other causes than the links' buffers. One run each, with each change added to the earlier ones:

| Change | Largest growth, MB |
|---|---|
| None | 1,203 |
| The budget counts retained gradients while they are computed, and beside the deltas. An attempt of over 128 MiB frees its updater, and trims the heap twice. | 806 |
| The step writer returns the pages of the merged records that it has used. They took 16 bytes a change, which the estimate omits. | 942; the preparation no longer set the peak, but repeated passes did |
| An attempt that retains over 128 MiB is repeated without retention, because its repeated passes go on during the preparation. | 783 |
| The passes' traces count if the history takes over an eighth of the budget. The attempt then waits, and is never refused for them. | 685, and 693 in a second run |

Raising the estimate to 40 bytes a change was rejected, since it refuses batches that were accepted. All four batches still get 200.

Those runs had three replicas with one thread each. On overloaded cores one server still reached 751 MB.

**Why it was reverted.** A model testing it used two replicas with two threads each, and batches of 60, 120 and 180 rows, on a busy machine:

| Build | Growth against a budget of 576, MB | Seconds |
|---|---|---|
| Before | 1,330 to 1,900 | 19, 19, 20 |
| The attempt | 1,060 to 1,500 | 25, 34, 74, 75, 91 |

More servers were removed for not answering a ping. A trim blocked the server's thread for up to 259 ms, but three side-by-side runs on three cores were as slow without the trims and the release of pages, or were simply overloaded.
The other suspect is the repetition without retention, which cannot go on without a stalled replica. That was not traced.

A fix must also limit the passes in flight by the memory of their traces, which nothing bounds.

**Test.** `test_replicated_steps_stay_within_the_memory_budget`, an expected failure that CI omits.

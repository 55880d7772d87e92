# A lost write of a whole cache line

## Problem

With [the checksum inside the line](inline-checksums.md), a line's earlier contents are consistent with themselves. A replica that lost a write so scored with old weights until a step or the scrub
found them. e6a0ecc kept 16 bits of a CRC in a side array, and saw this at the read. A unit test that put a line's earlier contents back showed the difference.

## Options

A write can be lost in three places: before it reaches the cache, when the dirty line is evicted, or later, when a hypervisor or the kernel brings back an old copy of the page.
A hot line is written several times before one eviction, so the stale line can be many writes behind.

| Design | Before the cache | At eviction | An old page | Cost |
|---|---|---|---|---|
| Read each line back before the version is published | Detected | Missed: the read hits the cache | Missed | Under 1 ns a written line, in a stand-alone loop |
| Flush the line, and then read it back | Detected | Mostly: the memory controller may answer from its write queue | Missed | 17 to 21 ns a written line in that loop, and the next pass misses the cache |
| Hash the changed cells again, and compare with the step's digest | Detected | Only if the line has been evicted by then | Missed | Not built |
| One bit outside the line, which each write flips | Detected | Missed after an even number of writes | The same | Not built |
| An 8-bit write count outside the line | Detected | Missed after a multiple of 256 writes | The same | 0.13 bytes a connection. Not built: weaker than e6a0ecc for old pages |
| A count for each group of eight lines | Detected | As for its width | The same | Each write would change eight checksums. Not built |
| **A 16-bit write count outside the line** | Detected | Missed only after a multiple of 65,536 writes | The same | See below |

Only a check at the read covers the whole time between the write and the use, and it needs state outside the line. e6a0ecc missed one stale line in 65,536 at random, so the count has 16 bits.
The faults in the table are reasoned, not observed: the tests overwrite lines in software.

## Design

The CRC of an intact line equals its write count. A write adds the count's flipped bits to the correction that it computes anyway, and a reader compares the CRC with the count in place of 0.
Errors within the line are detected as before. A zeroed line is no longer a guarantee, but one more error that is missed once in 2^32.

The copies that older versions read can lose a write too, and a hot line often gets the same position in a reused buffer. So copying changes the checksum to the number of steps that have used the buffer.

Still missed, as in e6a0ecc: losing both a line's write and that of its side array. The bitmap of copies got [its own check](bug-lost-write-in-bitmap-of-copies.md) later.

## Cost

`engine_benchmark --partitions 22,13,5 --step-rows 4000` on the stand-in with 4 million neurons. The programs took turns every 15 ms on one core of a busy Xeon, for five rounds.

| Measure | With the counts, over without |
|---|---|
| Score one version behind | 1.14 (0.94 to 1.17) |
| The servers alone | 1.07 (0.98 to 1.17) |
| Training step | 1.10 (1.04 to 1.16) |
| Bytes a connection | 9.63, from 9.37. e6a0ecc has 9.75 |

At 2 + 1 + 1 partitions the counts cost 7% to 9%. [Prefetching them](shared-work.md#other-attempts) did not win that back.
On a real server whose neuron lines were reset to their contents of 1 to 256 steps earlier, 675 of 720 scores were wrong before this change, and none after.

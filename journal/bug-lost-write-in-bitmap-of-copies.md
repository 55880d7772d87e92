# A lost write in the bitmap of copies gave wrong scores

Found by a model reading the engine.

**How it showed.** With the bitmap of a step's line copies back in its earlier state, a pass at the previous version read the newer lines, and every check passed.

**Cause.** A word of that bitmap has only a parity bit, which its earlier contents satisfy too.

**Fix.** A second array mirrors each word's bits, and every lookup compares the two.

| Option | Outcome |
|---|---|
| A tag of the step in each word | On paper: empty words would need a write in every step, and a half-filled word keeps its tag. |
| Replace a line's write count with the step that wrote it | On paper: a line that two steps wrote needs its earlier stamp, which is one more load in the kernel's inner loop. |
| A 16-bit fold of each word | On paper: it misses two bits that are 16 apart, to save 0.03 bytes a connection. |
| The mirror | Chosen. Both writes must be lost. |

**Test.** `MemoryErrorsTest.StageFailsOrGivesTheIntactReplyAfterLostWritesOfTheBitmap`.

**Cost.** 0.06 bytes a connection. These are the CPU times with the mirror over those without, from `engine_benchmark --partitions 22,13,5 --step-rows 4000` on 3 million neurons.
The two programs shared one core of a busy machine, in three runs of five rounds. A score at the newest version reads no bitmap, so that row shows the noise.

| Measure | Ratios |
|---|---|
| Score one version behind | 1.07, 1.02, 1.02 |
| Training step | 0.98, 1.07, 1.06 |
| Score at the newest version | 1.05, 0.95, 0.89 |

# The kernel for partitions that are cut by layer

## Problem

The kernel of [kernel-overlap.md](kernel-overlap.md) was built for a slice of every layer on every partition. It scanned a
source's whole range, and queued the rest for later layers. A request now names one layer and all its sources. The aims
against commit `69dee94` were half the CPU time over 40 partitions, coding included, and 2.3 times MKL on one core.

A prototype without versions or traces needed 56 us a row where that kernel needed 104. It credited two planes of cells (8%
to 14%), packed short runs (10%), and prefetching the next tile together with unmasked loads (14% to 28%).

## Method

Variants were shared objects that took turns in one process, every 200 new rows of the full stand-in. A figure is the median
ratio over 15 to 61 turns, with AVX2, and results had equal hashes. Eight partitions stood for the 22 + 13 + 5, and three for
3 + 2 + 1. Passes had 100 rows, or 8 to 64 at one partition. "Behind" is one step of 25,000 rows behind. The machine was a
32-vCPU Zen 5 at a load of 20 to 32. Absolute times varied by a factor of 2, and ratios by about 3%.

## Changes

Each figure is the time with the change over the time without it.

| Change | 1 partition | 6, behind | 40, behind |
|---|---|---|---|
| The first rewrite, against the old loops behind a binary search for the layer (together) | 0.65 to 0.72 | 0.84 to 0.90 | 0.79 to 0.87 |
| A second prefetch inside the scan | 0.91 to 0.95 | 0.98 | 1.00 |
| An index of each source's layer boundaries, in place of the search | 0.86 | | |
| Source lookups with their arithmetic in vectors | | 1.00 | 0.96 |
| Words of the line copies' bitmap prefetched, and not only loaded in a tight loop | | 0.93 | 0.92 |
| Tiles of 2,000 visits, not 1,000 | 1.02 | 0.98 | 0.97 |
| A tile's outer lines prefetched just before its scan, and nothing during the previous tile | 0.97 | 0.99 | 0.99 |

The first rewrite searches from a range's end with vectors, and lists first and last lines with vectors. It rounds terms with one
fused multiply-add, builds the Bloom filter without a bitmap, finds line copies with vectors, and sorts no candidates.

Two further changes were measured in `engine_benchmark`:

- **Dense tiles.** Rounding a line's terms together took 20 dense layers from 0.99 of `69dee94`'s time to 0.89. On the README's
  model that loop still spent 64% of its samples on the first load of each line. A prefetch inside it took passes of one row from
  1.14 to 0.89.
- **Sources by row.** Scattering a request's sources into uncached memory took half as long as the scan. Clearing the array first
  cut that function from 800 samples to about 260, without the clearing. Splitting its loop in two only reached about 680.

## Result

Both binaries shared one core, and all 40 partitions took turns. Microseconds a row, with the router's work, in two runs:

| Pass | `69dee94`, cut by community | Now, cut by layer | Ratio of the means |
|---|---|---|---|
| Score | 220 to 307; 193 to 249 | 124 to 182; 110 to 142 | 0.62; 0.56 |
| Score, behind | 327 to 379; 212 to 305 | 166 to 207; 124 to 175 | 0.55; 0.57 |
| Training step | 260 to 337; 222 to 296 | 176 to 218; 138 to 172 | 0.67; 0.59 |

**The aim of a half is missed.** On one partition three comparisons gave 2.31, 2.33 and 2.34 times MKL's level 1, which is the aim
with no margin, on a busy machine. [pass-cpu.md](pass-cpu.md) continues from here.

Other shapes on one partition, as ratios to `69dee94` of the mean of three rounds on a shared core:

| Shape | Score | Behind | Training step |
|---|---|---|---|
| The README's model; with passes of one row | 0.87; 0.86 | 0.71; 0.82 | 0.82 |
| The stand-in at 1 million neurons, with 32 dense neurons | 0.65 | 0.64 | 0.89 |
| The wide variant at 1 million neurons; with AVX-512 | 0.76; 0.77 | 0.77; 0.78 | 0.78; 0.85 |
| 20 layers of 1,024 neurons, 400 active, like the Graph Challenge; with AVX-512 | 0.78; 0.96 | 0.63; 0.88 | 0.82; 0.79 |

## Roofline

With its sibling thread busy, a core ran about 7 instructions a nanosecond. The first line of a distinct run cost 20 ns even in a loop
of prefetches, and its word of the bitmap 10 ns. Instruction counts are estimates from the loops' lengths.

| For one row | 1 partition | 40, behind |
|---|---|---|
| Source lookups; lines; selected visits | 337; 1,950; 550 | 3,140; 3,400; 550 |
| Scattered accesses | 10 us | 43 us |
| Instructions | 24 us | 46 us |
| The kernel, measured | 37 to 50 us | 75 to 130 us |

So the kernel is near the sum of the two, and twice the larger. Every attempt to overlap page walks with work failed again. At 40
partitions the kernel is about 60% of the benchmark's profile, `malloc` 7%, and coding most of the rest.

## Failures

| Attempt | Result |
|---|---|
| The next tile's outer lines prefetched inside the scan, 4 or 16 at a time | 4% to 12% slower |
| Its inner lines prefetched while terms are added | Landed first, on the prototype's word, and then measured alone: no gain |
| Prefetches into the second-level cache; each range's first line prefetched for a whole group | Up to 11% slower; up to 9% slower |
| A line and its bitmap word prefetched in one loop | 4% slower |
| A pass's distinct sources fetched first, by ascending id | 4% to 17% slower: ascending misses were no cheaper |
| A third Bloom table; half or twice the buckets; 4 fewer instructions of a line's 50 | Within 6%, mostly slower |
| Gathers in place of the Bloom filter | 15% to 22% slower |
| Source lookups in batches of 128, not 512 | 8% slower: each batch waits twice for memory |

Prefetches in a long burst appear to be dropped unless page walks pace them. That would explain why a loop stalls on lines that
were prefetched just before, and why the second prefetch helps. Slow warm loops were once more blamed on store bypass, wrongly.

## Not built

- **Two planes.** The selected visits lie in most runs, so an estimated 450 of the 1,000 saved lines return as scattered accesses. A
  changed weight would dirty two lines on every replica, which by estimate costs 10 replicas as much as the passes gain.
- **Packed short runs** would save about 5% at 40 partitions, by instruction count, and nothing at one.
- **One lookup for each distinct source** took 12 us in place of 21, but the ranges would have to travel with the sources.
- **A step number in each line's spare key bits** would save most bitmap lookups, about 10 us. Every reader of a key would need a mask.

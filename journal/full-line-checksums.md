# All 32 bits of each line's checksum

## Problem

A line kept the low 16 bits of its CRC-32C. A truncated CRC has none of the whole one's guarantees: some errors of two and of three bits gave wrong scores until the scrub,
and wrong gradients for ever if the process ended first. Errors of a few bits in one line are the likeliest ones after single flips.

Writing the test showed a second gap. An old value in the undo log had the exclusive or of its eight bytes, which misses any two flips in the same bit of two bytes. The scrub does not read old values for long, so nothing would find that.

## Options

| Option | Verdict |
|---|---|
| A real CRC-16 for a line | Detects three bits, but the processor has no instruction for it. Not built. |
| All 32 bits, in the side array | Chosen. The CRC was computed in full anyway. |
| All 32 bits, in the spare bits of the line's eight keys | Would save the side array's cache miss, but changes every reader of a key. Left for speed work. |
| For an old value: the low or the high half of its CRC-32C | Each misses two of the 82,160 errors of three bits in its 80 bits. |
| The exclusive or of both halves | Misses none. Chosen. |

## Test

The checksums are linear, which `ChecksumDistanceTest` checks on random data. An error is then missed only if the syndromes of its bits cancel. All errors of up to two bits have different syndromes,
which covers four bits, and every syndrome has odd parity, which covers five. The same test shows that the low half fails at three.

## Cost

`engine_benchmark --no-avx512 --partitions 4 --step-rows 4000 --rounds 2` on the stand-in with 1 million neurons and 100 communities (77 million connections). The three programs took turns
five times on one core of a busy 32-core machine. Cells are the median and the range of ten rounds.

| Measure | e6a0ecc | 32 bits a line | Also 16 bits an old value |
|---|---|---|---|
| Score, us a row | 150 (135 to 159) | 149 (140 to 163) | 154 (131 to 166) |
| Score one version behind | 177 (156 to 186) | 181 (155 to 193) | 184 (149 to 200) |
| Train | 221 (202 to 239) | 217 (183 to 230) | 230 (199 to 312) |
| Bytes a connection | 9.17 | 9.44 | 9.44 |
| Peak resident memory, MiB | 1,104 | 1,122 | 1,123 |

The memory grows by 3%. The medians of the times are 3% to 4% higher with both changes, which is within the noise of these runs. A partition that is far larger than the caches was not measured;
its checksums miss the cache at either width.

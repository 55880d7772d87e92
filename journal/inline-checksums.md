# Checksums inside the cache lines

## Problem

Each line of cells and of the indices had its checksum in a side array. A pass so read two scattered lines for each one that it needed, in a loop of its own
before any other work. That was a third of a score's time, and since [the checksums have 32 bits](full-line-checksums.md) it took half a byte for each connection.

## Which check

An earlier prototype gave each cell four check bits of its own: a product of the cell's words whose top bits are 0. It is cheap in vectors, and a write changes only its own cell.
The alternative uses the same 32 bits of a line as one CRC-32C, seeded with the line's index. Missed errors in 20 million random trials of each kind, in a stand-alone program:

| Error | 16 bits of a CRC in a side array (e6a0ecc) | Four bits in each cell | One CRC in the line |
|---|---|---|---|
| 1 bit | 0 | 0 | 0 |
| 2 bits | 1,320 | 162,249 | 0 |
| 3 bits | 269 | 18,701 | 0 |
| 4 bits | 307 | 5,589 | 0 |
| 16 bits | 299 | 1 | 0 |
| 2 bits of one cell | 0 | 1,311,579 | 0 |
| A burst within 32 bits | 308 | 747,051 | 0 |
| A random cell | 275 | 1,249,147 | 0 |
| A zeroed line | 320 | all | 0 |
| A line from another address | 311 | all | 0 |

So the check bits are far weaker than the release, and were dropped. `ErrorDetectionTest` injects these kinds into the real arrays.

**One kind of error is no longer detected at the read:** a write of a whole line that is lost. The old line is consistent with itself, while a side array would have had the new checksum.
No check inside the line can see that. The hashes of overwritten cells expose it in the next step that changes those cells, and the scrub within a scan. [lost-line-writes.md](lost-line-writes.md) closes this gap.

Two cheaper ways to verify were rejected on paper. Adding up all lines of a tile and checking the sum takes three instructions a line, but opposite flips in two lines cancel.
Folding them with carry-less multiplications avoids that, but loses the parity of a line that is read twice, and competes for the vector port that the scan needs. The eight `crc32` instructions use another port.

## The layout

- **The checksum bits must be able to cause every syndrome.** With a key and a value alternating, the top four bits of the eight keys have rank 29 of 32, and so have the low four. With the eight keys
  first, they have rank 32. A valid line is then a plain code word of CRC-32C, with all of its guarantees, and the kernel no longer has to separate keys from values.
- **A write** computes the CRC of its flipped bits, and looks up in four tables which checksum bits cancel it. It changes several words of the line, so no thread may read the line meanwhile. That already held:
  with one thread there is no other reader, and with several the background work pauses during stores, and one thread writes a line that two chunks share.
- **Keys have 28 bits.** A connection stores its target's rank among the hidden neurons, so inputs do not count toward the limit. A neuron's 32-bit id is split over two of its three cells.
- **The indices.** The prototype's blocks of offsets overflowed at 255 cells for all keys of a block, and aborted at 65,535. A line now has the sizes of 56 ranges, and overflows only if one of them has 255 cells.
  A lookup adds up the earlier sizes with two vector instructions. Overflowing lines point to lines of 32-bit offsets, so no list is too long. The flat index and its separate code are gone,
  and the layer index has the same format, at 2/7 of its size. No index covers the ids after its last source.

## Result

`engine_benchmark --partitions 22,13,5 --step-rows 4000` on the stand-in with 3 million neurons. The programs took turns every 0.1 s on one core of a busy 32-core Xeon, for three rounds.

| Measure | e6a0ecc | 32 bits in a side array | Inside the lines |
|---|---|---|---|
| Score | 1 | 0.99 to 1.06 | 0.80 to 0.84 |
| Score one version behind | 1 | 0.99 to 1.08 | 0.72 to 0.78 |
| Training step | 1 | 0.97 to 1.04 | 0.85 to 0.96 |
| Bytes a connection | 9.76 | 10.04 | 9.29 |

[kernel-budget.md](kernel-budget.md) continues from here, and halves the blocks of the indices.

# The payloads of a pass

On one-core servers a byte costs about 5 ns of CPU at each end. The first release sent 19 kB for a stand-in score at 40
partitions, which is 190 us, more than the forward pass. So a coding step pays if it takes under about 1 ns for each bit
that it saves.

## Designs

Commit 0827987 has all five behind `engine_benchmark`, which runs them in turn on new rows:

```
engine_benchmark MODEL --partitions 22,13,5 --rounds 7 --warmup-steps 10 --step-rows 2000 --pass-rows 12,50,100,500
```

The model is the whole stand-in with `max_active = 512`. Each line changes one thing from the first. Bytes are both
directions together. Times are microseconds of thread CPU for a row, the best and the worst of seven rounds, on a shared
machine at load 25 to 35. The servers' time is the sum over 40 partitions, and includes about 60 us of that commit's kernel.

| Design | Bytes, 12 rows in a pass | 50 | 100 | 500 | Router, 100 rows | Servers, 100 rows |
|---|---|---|---|---|---|---|
| **Chosen** | 10,090 | 8,880 | 8,400 | 7,610 | 7.9 to 13.4 | 75 to 127 |
| Lists by row, with no de-duplication | 11,230 | 11,030 | 11,080 | 11,050 | 10.8 to 17.5 | 78 to 119 |
| No input masks | 10,990 | 9,690 | 9,200 | 8,320 | 7.2 to 12.8 | 79 to 130 |
| All input masks on the router | 8,880 | 7,760 | 7,350 | 6,600 | 9.8 to 17.2 | 68 to 111 |
| No `max_active` | 9,370 | 8,290 | 7,900 | 7,380 | 7.2 to 12.8 | 74 to 123 |

With the chosen design the router takes 15 to 25 us at 12 rows, and 9.1 to 14.7 at 50. A training row at 500 rows takes
8,130 bytes and 9.3 to 13.5 us, so the backward hops add only 520 bytes: an error is named by its position in the forward
payload, in a few bits, and not by row and id.

**Each distinct activation once.** At 100 rows, 54% of the inputs and 61% of the hidden activations are distinct. It saves
24% of the bytes. The expected price was coding time, and that guess was wrong: the router is faster, because it codes
fewer values and concatenates the replies of consecutive id ranges without a merge. Servers pay a transposition by row, and
save as much in decoding. So there is no switch.

**Input masks.** A mask for every input on the router is the fastest design, by 1 kB and about 5 us. But the table grows
with the whole network (8 bytes for each of 1.2 billion inputs at full size), and every router would have to generate or
read all input connections before it starts. Most of the waste was elsewhere than expected: inputs skip to layer 2, whose
13 partitions needed 144 of the 624 inputs that they got, while layer 1 needs 596 of 1,056. The partitions that hold the
inputs can return them with masks in the first stage, like any other layer. That saves 800 bytes with no table. It costs
0.06 bytes for each connection, and about 1 s more to generate a first-stage partition (4.7 to 5.8 s against 3.0 to 4.4).

## Smaller changes

Measured with `perf` on a twentieth of the stand-in, as a share of the unchanged kernel's time in the same run, since
absolute times moved by 70% between runs.

| Change | Servers' time outside the kernel, to the kernel's |
|---|---|
| First version | 0.39, 0.39, 0.39 |
| Vectorized range checks, codes on the stack, reserved outputs | 0.33, 0.36, 0.35 |

Nearly all of that came from the range checks, which fell from 6% of the kernel's time to 2%. Unrolling the transposition
made it a quarter slower, and computing its positions while counting gained nothing. What remains is about 22 us for a row:
11 for decoding and transposing 2,700 sources, 4 for replies, and 3 in `malloc`.

Rows are coded in fixed width, 8 bits at 100 rows with the flag that ends an activation. Their entropy is 5.5 bits, and
bitmaps for frequent activations would reach 7.4. A Golomb column costs 1 to 2 ns a value, about what the saved bits are
worth, so neither was built. Values take 26.6 bits, 23 of them mantissa. [pass-cpu.md](pass-cpu.md) has the later, faster coding.

## More than 64 partitions

A destination mask has 64 bits, and partitions that are equal modulo 64 share one. A twentieth of the stand-in with 1,000
communities, at 100 rows; its ids are 4 bits shorter than the real ones.

| Partitions | Bytes for a score | Of those, inputs to the first stage | Sources sent to later stages | Of those, needed |
|---|---|---|---|---|
| 22 + 13 + 5 | 7,170 | 1,740 | 1,160 | 1,160 |
| 75 + 42 + 16 | 15,730 | 5,930 | 2,456 | 2,012 |
| 227 + 125 + 48 | 39,810 | 17,930 | 6,174 | 2,739 |

Shared bits cost about 5% of the bytes at 133 partitions and 25% at 400. Wider masks were not built: at 400 the unfiltered
inputs cost more, and 400 requests for 100 rows cost as much as all the bytes.

## Clusters that do not know their source layers

A directory of the first release does not say which layers feed which, and a gateway has only its `model.toml`. Sending every
earlier layer would multiply a 120-layer pass by 60. Creating or resizing a cluster rewrites the directory, and records the
layers. That leaves stored clusters, in which every partition is in the first stage, so their servers append the layers that
they need to that reply. It adds under 2% to a 120-layer pass, and needs neither a migration nor state between passes.

## A cache of the inputs' destinations

A gateway of the full network sent 17 kB for each score at 39 + 22 + 9 partitions. The aim was a half, and the first stage was blamed,
because each of its partitions got every input. **That guess was wrong, and the aim is missed.** A dump of 40 passes of 50 rows, on a tenth of the
stand-in with the benchmark's traffic, gave these counts for one row, summed over the receivers:

| Sent | Occurrences | Distinct activations | Distinct neurons |
|---|---|---|---|
| Inputs to the first stage, unfiltered | 1,872 | 1,140 | 1,140 |
| Of those, needed | 737 | 449 | 449 |
| Inputs to the second stage | 153 | 92 | 92 |
| Hidden activations | 1,419 | 1,065 | 863 |

The first stage is a third of the requests' bytes. The hidden values alone are more: 3.5 kB at 26.6 bits each, of which 23 are mantissa and 2.9
the exponent's entropy. So perfect input masks would save only a fifth.

The owner of an input already returned it with a mask for the later stages. That mask now has the first stage too, and each router keeps the
masks in a direct-mapped table of 2^18 entries. A mask is a property of the network's structure, so nothing expires, a request stays
self-contained, and a miss only costs bytes. An entry's tag is a hash of its mask, because a flipped bit would otherwise give wrong scores for as long as the
input stayed hot. Replies also stopped repeating a neuron's mask and output weight for each of its values.

Bytes for a score, requests + replies, from `engine_benchmark` on a twentieth of the stand-in. The full network's ids have 11 bits more.

| Partitions | Rows in a pass | Before | With the cache | And one mask and weight for each neuron |
|---|---|---|---|---|
| 39 + 22 + 9 | 12 | 10,265 + 2,335 | 8,606 + 2,523 | 8,606 + 2,403 |
| | 50 | 9,188 + 1,963 | 7,651 + 2,108 | 7,651 + 1,903 |
| | 500 | 8,401 + 1,636 | 6,868 + 1,729 | 6,868 + 1,440 |
| | 500, training | 8,915 + 2,004 | 7,388 + 2,097 | 7,388 + 1,805 |
| 22 + 13 + 5 | 50 | 6,179 + 1,699 | 5,549 + 1,782 | 5,549 + 1,598 |
| | 500, training | 6,000 + 1,766 | 5,372 + 1,818 | 5,372 + 1,555 |

The gateway of a real secured cluster of 70 partitions sent 11.3 kB for a score before and 9.8 kB after, in passes of 8 or 9 rows (single runs; other changes lie between the two commits).

The cache costs the router time, since it codes a list for each partition in place of one for all. At 70 partitions and 50 rows it took 19.5 to
20.3 us a row against 10.3 to 15.1, and the servers 150 to 157 against 150 to 179 (three rounds each, on a busy machine). At 7 ns for a byte at each
end, the saved bytes are worth about 10 us to the router at 70 partitions, and 4 us at 40, where it about breaks even. On loopback it probably
loses, and a first stage of under 16 partitions is not filtered.

| Other option | Result |
|---|---|
| No id for the further values of a neuron, with the positions of the others | Built: 1% of the requests at this size, for another scalar loop at each end. Dropped |
| Rows at their entropy, 5.7 bits in place of 7 | 400 bytes by count, for about as much CPU as they cost. Not built |
| A dictionary on each link of the activations that the receiver has | After 10 and 40 passes of one version, 31% to 34% and 41% to 47% of the distinct hidden activations had been seen before, and 60% to 70% of the neurons after 40. With the cache, that would give an estimated 0.57 of the bytes. But a request could no longer be hedged, resent or dropped unread, and a corrupt entry would persist. Not built |
| Output weights and the last layer only when `max_active` binds | 7% by the first table of this entry, but a pass in which it binds would run twice. Not built |

## The rules as of dd71d737

- **Lists.** A payload has each distinct pair of a neuron and a value once, with the rows in which it occurs. Backward
  payloads name a neuron by its position in those lists.
- **Sources.** A partition gets only the layers that feed it. Unless nearly every neuron reaches every reader, a reply
  also has each neuron's destinations, and the router filters by them. Partitions that are equal modulo 64 share a
  destination bit.
- **Inputs.** If many partitions read the inputs after the first stage, their owners return them with destinations. If the
  first stage has many partitions too, each router caches those masks, in up to 4 MB. A cached input then goes only to its
  owner and to the partitions that it has a connection into; any other goes to the whole stage.
- **Unknown sources.** If a cluster's copy of a network directory lacks `connected_layers`, its servers name the layers
  that they need in their replies to the first stage.
- **`max_active`.** A partition keeps its own largest activations. If the layer has several partitions, each returns them
  with their output weights, and the router selects and sums. The backward request names those that were removed.
- **Work limit.** A partition counts a row's connections into a layer before it visits them, and stops the row if its own
  count exceeds the limit. The router decides from the sums, and stops the row, or its training slice, in later stages.
- **Work budget.** A pass of several rows ends, with no gradient, once its visits, sources and active neurons exceed its
  budget. A server checks its share after each slice.
- **Slices.** `ComputeSlice` and `EncodeShards` return after about 0.3 ms of counted work, and at
  least one row of one layer. Threads that share a request each evaluate a contiguous range of its rows.

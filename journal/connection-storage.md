# Connections at the target or at the source

## Problem

The engine stores a connection at its target's partition. At 40 partitions a source's 77 connections
are then spread over about 15 servers, each of which pays a lookup and a cache miss for a few of them,
and a row costs about three times the CPU that it costs at 8 partitions. Storing whole rows at the source
avoids that, but sends a record for each crossing connection instead of one for each activation.

## What was built

Commit `38403a7` holds `bench/connection_storage`, a source-stored scoring pass:

- Each partition receives only its own inputs. It prefetches whole rows, computes local terms in a
  vectorized loop, and uses the engine's upper-bound filter, in scalar form, before the exact sums.
- A crossing connection becomes a bit-packed record of its target and its exact fixed-point term,
  about 6.5 bytes. Optionally, one partition's terms for the same row and target are added first.
- The inputs' terms need an exchange too, so a pass has three where the engine has two.

```
git checkout 38403a7 && make configure && ninja -C build compare_storage
build/bin/compare_storage examples/stand-in.toml --partitions 40    # 28 GB
```

Both designs run all partitions in turn on one core, through the product's `Exchange`, the engine with
its destination lists. Every logit of every round was bit-identical. The source-stored pass has no
versions, work limit, training or validation of payloads, and splitting the inputs is not timed. All of
that favours it.

## Measurements

Full stand-in, the engine of commit `76e03f7`, five alternating rounds of 5,000 rows, on a virtual
machine at load averages of 27 to 55. Times are microseconds a row, summed over the partitions. Bytes
and messages count once for each hop, inputs and results included.

The last two columns are estimates, not runs. They add the transport's CPU time: 14 ns a byte and 240 us a
message on the real machines ([routing.md](routing.md)), and 2 ns and 24 us for TLS on loopback.

| Partitions, route, rows a pass | Stored at | Computing, median (range) | `Exchange` | Bytes a row | Messages a pass | Real machines | Loopback |
|---|---|---|---|---|---|---|---|
| 40, relays, 100 | target | 359 (255 to 379) | 47 | 21,200 | 260 | **1,330** | 510 |
| | source | 245 (157 to 256) | 81 | 67,600 | 350 | 2,110 | 545 |
| 40, relays, 1,000 | target | 282 (227 to 291) | 33 | 20,600 | 260 | **670** | 360 |
| | source | 237 (173 to 241) | 56 | 67,000 | 350 | 1,310 | 435 |
| 40, direct, 1,000 | target | 214 (188 to 234) | 20 | 15,400 | 3,200 | **1,220** | 340 |
| | source | 175 (149 to 191) | 28 | 26,300 | 4,760 | 1,710 | 370 |
| 8, grid, 100 | target | 112 (109 to 165) | 3 | 6,200 | 80 | **390** | 145 |
| | source | 153 (121 to 188) | 17 | 33,400 | 112 | 910 | 265 |
| 8, direct, 1,000 | target | 117 (104 to 146) | 2 | 6,200 | 128 | **240** | 135 |
| | source | 166 (153 to 189) | 12 | 23,800 | 184 | 555 | 230 |

An earlier run was more favourable to the source: 190 against 315 us of computing in the first case, which
would win on loopback by about 3%, and 115 against 117 in the fourth.

## Decision

Connections stay at the target. Source storage computes 16% to 40% less at 40 partitions, but on the real
machines it costs 1.4 to 2.3 times as much in all. Its extra exchange also adds 6.5 ms to an idle pass of 21.
With 40 partitions, relays and 100-row passes it would break even at about 1.2 ns a byte and 24 us a message.

## What failed, and wrong guesses

- **Combining terms** saved 0.4% to 4% of the bytes and usually cost 5% to 15% more computing. Only hubs
  are hit twice, and a row's sources of one hub are mostly on different partitions. The table is without it.
  Combining again at the relays was not built: a leader sees a fifth of the sources, and an eighth gave
  2% to 4%.
- **Relays hurt it more.** They multiply its bytes by 2.6 and the engine's by 1.4, since one activation
  serves a whole group until the last hop.
- **Records cannot shrink much.** Two thirds of a record is the exact term, and rounding it would make
  results depend on the partitioning.
- The first version gave each partition its own scratch memory, which the other 39 evicted. Sharing it, as
  the engine does, took 243 and 223 us to 190 and 192 on a network of 2 million neurons.

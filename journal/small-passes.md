# The CPU time of small passes with cold caches

## Problem

On 400 one-core servers a scoring pass has 10 to 30 rows. A gateway's process used 4 ms for each, and a server's 0.26 ms for each request, which is several times what
[the engine's benchmark](kernel-budget.md) gives. The aim was to take that time out of a score's 18 to 24 ms. **The changes here save an estimated 0.3 ms at most.**

## Method

Both setups ran on two cores of a busy Emerald Rapids virtual machine. Absolute times varied by a factor of 2. Neither ran on separate machines.

- **Replay.** The requests and replies of 1,500 passes of the full, untrained stand-in at 22 + 13 + 5 partitions were recorded. A program replayed the router, or one partition of each stage, and
  evicted the CPU's private caches and TLB before each request or hop. Variants took turns on one core. Ratios repeat within about 2%. The program was not kept.
- **Two clusters.** Two secured clusters of 40 one-thread servers, with 2 million neurons and a slowed scrub, shared one core for their servers and one for their gateways. They got the same requests
  of 20 rows in turn, and returned equal logits. Two equal clusters differ by up to 4%. A server gets a request every 60 ms and not every 1.5, so this **probably overstates gains from a cold TLB**.

## Where the time goes

Microseconds for a pass of 20 rows, from profiles of one such cluster with 8 million neurons. The servers' column includes their idle work, but not the scrub.

| Work | The gateway, for a pass | A server, for a request |
|---|---|---|
| The kernel: system calls, and the loopback's delivery | 950 | 67 |
| OpenSSL | 630 | 43 |
| Payloads: coding, filtering and merging | 600 | 32 |
| The engine | | 66 |
| The transport, Asio and Protocol Buffers | 410 | 42 |
| `malloc`, copies, clocks, mutexes and the rest of libc | 540 | 62 |
| Hedging, and each component's `Advance` | 350 | 33 |
| Parsing the rows | 110 | |

No function has over 5%, and trivial ones such as `__errno_location` show up: the cost is the first use of each line and page of code. A simulated cluster of 398 servers showed no costly walk over all nodes.

**Roofline.** A miss that is overlapped with others takes 5.6 to 7.3 ns, a dependent one from the third-level cache 33 ns, and one in a cold small page 67 ns. By estimate, a request of the three stages
has 2,400, 3,900 and 7,000 random lines, which is 17, 28 and 51 us. The replay took 40 to 65, 55 to 95 and 95 to 160 us, depending on the machine's load: **2 to 3 times that limit**.
Half of it is in the three loops that wait for those lines. The router's replay took 290 to 410 us. So all computation of a pass is under 0.7 ms, or 4% of a score.

## Changes

| Change | Its own gain | Cost |
|---|---|---|
| A node maps its code with huge pages (`MADV_COLLAPSE`), which stay shared | Servers' CPU 0.91, 0.87, 0.92; the gateway's 0.93, 0.92, 0.94; latency 0.89, 0.90, 0.90 | The program is about 5 MB larger, and its address has 9 fewer random bits. Nothing changes on a kernel that cannot collapse file pages. |
| The router sums a reply's logit terms and caches its masks when it arrives | From the last reply to the next hop, over three hops: 57 us before, 33 after, in one replay | None: the total is equal. It is also equal within the noise on `wide.toml` and on 50 layers, at 20 and 500 rows. |
| Scoring replies omit the candidates for `max_active` (cluster version 5) | Replies take 1,244 bytes a row in place of 1,854, which is 7% of a pass's bytes. The last stage takes 0.94, 0.94, 0.95 of its time. | See below. On loopback the clusters' CPU time did not change, and their latency was 1.07, 1.03, 1.01. |

**Candidates.** [An earlier entry](max-active.md) rejected this, since a row in which the limit binds repeats its whole pass. So a gateway requests candidates again until 10,000 passes in a row have not needed them.
Any traffic then repeats only the passes in flight, once in 10,000. The limit never bound in the stand-in's training. Training passes always get candidates, since their servers keep traces.

## Not kept

| Attempt | Result |
|---|---|
| OpenSSL linked statically, and so on the huge pages too | Servers 0.91, 0.89, 0.95; the gateway 0.93, 0.97, 0.92. **A real gain**, but a build from source would no longer get the system's security updates |
| Protocol Buffers linked statically | Servers 0.98, the gateway 0.98 to 0.99 |
| TLS read-ahead, kept record buffers, and no clearing of the error queue | 0.95 to 1.01 |
| The heap on huge pages | 0.96 to 1.00 |
| The code copied to anonymous huge pages, in a static build | Servers 1.08 to 1.22, probably because 40 private copies no longer share the third-level cache |
| Aligned segments without the padding after the code | Servers 0.92 to 0.97, and no change in latency. The transport's code was outside the huge pages |
| All prefetches into the second-level cache | 1.01 to 1.03 at 20 and 100 rows, although a stand-alone loop gains a quarter |
| The next tile's write counts prefetched one at a time, in three of this tile's loops | 0.99 at 20 rows, 0.98 at 100 and 500. Its sources' first lines instead: 1.00 to 1.03 |
| A source's lines in adjacent order; tiles of 1,000 or 4,500 visits | Within 2% |
| One unfiltered list of layer 2 for the last stage | 17 us less on the router, for 2.3 kB more, which cost about as much |

## Training passes

`step_benchmark --retain-passes --trainers 7 --step-passes 134 --pass-rows 104 --round-steps 14`, with 8 million neurons, gave these microseconds a row in its faster round: forward 127, backward 22, sealing 5,
encoding 10, update 10, and on each replica 8 for the preparation and 2 for checkpoints. With ten replicas that is 275 of the 690 us that machines showed. The rest is presumably its 3.2 messages.
Outside the kernel's three loops no function has 3%, so nothing was changed.

## What stands in the way

A message costs about 45 us in the process at each end, spread over hundreds of cold functions, and more in the tunnel. Requests take 6.8 kB a row, mostly [values that do not compress](pass-payloads.md). Only fewer messages give a large gain.

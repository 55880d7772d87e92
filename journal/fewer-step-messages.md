# Fewer messages in large steps

## Problem

On 400 one-core servers, 622ba7d2 trained 66,000 to 89,000 rows a second, and the aim is 120,000 beside 25,000 scores. At 40,000 rows a second, a step had about 90 passes of 160 messages each,
and its preparation about 4,500 more. [The simulator had mispredicted](steps-on-400-machines.md) such changes before, so the question for the machines was: which of twelve variants shorten a step, or send less at the same speed?

## Method

A temporary patch on 08100eaa drew each variant **independently for each step**, from a hash of its base version, and the coordinator logged each step. A regression of the logarithm of the duration
on the variants and the rows then gives each variant's own effect. The stand-in ran as 22 + 13 + 5 partitions beside 25,000 scores a second, whose own variants changed meanwhile.
Each run was made once, on one set of machines. These figures do not come from the final code, and `verify` is no part of them.

| Run | Rows offered a second | Steps | Mean step |
|---|---|---|---|
| Base | 40,000, with a step every 450 ms | 175 | 18,600 rows in 322 ms: 202 for passes, 92 to prepare, 27 to commit |
| Backlog | 170,000, in steps of three fixed sizes | 160 | 66,900 rows in 596 ms: 415, 162 and 18 |
| Busy | 120,000, all acknowledged with a p99 of about 1.2 s | 188 | 46,100 rows in 384 ms: 262 for passes |

## Each variant

The change of a step's duration in percent, with its standard error. Only the bold ones exceed twice that.

| Variant | Base | Backlog | Busy | Kept |
|---|---|---|---|---|
| 40 routers in place of half of the trainers; 24; 64 | -8 ± 5; -2 ± 6; -6 ± 6 | | | 40 |
| As few routers as the pass size allows, but 72, in place of about 130 | | 0 ± 4 | -1 ± 2 | Yes, for its messages |
| 190 routers in place of that | | +6 ± 4 | | |
| 4 owners in a group, or 5 under the backlog, in place of all | -2 ± 4 | -1 ± 3 | | Half of a group, for its messages |
| 2 owners | **+10 ± 4** | | | |
| A router uses the assigned trainer even without a kept link | | | **-7 ± 2** | Yes |
| The same, only if its linked ones have under half of that weight | | | -3 ± 2 | |
| It uses the nearest linked one in place of the fastest | +2 ± 4 | +6 ± 3 | | |
| Backward requests are hedged after the median reply too | -3 ± 5 | -6 ± 4 | +2 ± 2 | |
| The same, and all hedges twice as early | -3 ± 5 | -4 ± 4 | +4 ± 2 | |
| No hedge before 300 ms | +10 ± 5 | +7 ± 4 | | |
| Servers ping after 160 ms in place of 40 | +1 ± 4 | -3 ± 3 | -3 ± 2 | |
| The slowest third of each group's trainers is left out; three fifths; a fifth | -1 ± 4; +3 ± 5 | +4 ± 3, for the fifth | | |
| The trainers of a slow group do not route | | | 0 ± 2 | |
| Pass sizes fall by rank, from 1.6 to 0.4 of the mean; they rise | +2 ± 4 | +1 ± 4; +1 ± 4 | | |
| The square root of the weights | +4 ± 4 | -1 ± 3 | | |
| The commit waits for no slow contributor | | -6 ± 3 | | No: their preparation finds memory errors |

**Step size matters most.** Under the backlog a step took 315 ms, and 4.2 us for each row:

| Rows in a step | Steps | ms | Rows a second |
|---|---|---|---|
| 43,500 | 58 | 495 | 88,000 |
| 66,900 | 48 | 604 | 111,000 |
| 92,000 | 54 | 697 | 132,000 |

A fourth run, at the base load, changed two settings every 4 s for 96 s:

| Setting | Step | Scores' p50 | Wait for the last reply of a score's hops |
|---|---|---|---|
| 40 routers and 4 owners, with the later pings and the nearest trainer | **-9 ± 2.4%**, with 3,200 requests in place of 7,100 | 0 ± 1% | 0 ± 1% |
| A step every 500 ms | | -1.7 ± 1.6% | **-9 ± 1.5%** |

## Changes

All but the first apply only from 128 servers on.

1. **A router follows the weights beyond its three links.** With a quarter of the hosts slow, a few groups have three slow neighbours. In one, a trainer with 3% of the weight got 31% of the passes.
   The experiment dialled with the request, and its first such step took 778 ms. Since [slow dials once removed healthy servers](bug-hedges-dial-at-once.md), the product first sends a ping that no timeout watches.
   These links stay open. Both sides of the comparison had them, so it omits their idle cost.
2. **At most 40 routers,** until their passes reach the size limit. They are spread over the positions.
3. **Half of a group owns shards,** but at least four. A group of nine with six contributors then sends 52 gradient and delta messages in place of 78.
4. **A full step may take 800 ms** from 267 servers on, in place of 600. The line above predicts a fifth more rows for that, but no step limit of 800 ms was run in this experiment.
   An overloaded cluster's batches are acknowledged later.
5. **Steps start up to 400 ms apart** in place of 120, above 33,000 standard rows a second, unless a full step is waiting. Otherwise shorter steps would only be more frequent, and each commit repeats some scoring passes.
   A batch waits longer, and so does a client that sends over 4,000 standard rows and then waits for all of them. An empty step is now due 500 ms after the last commit however late the attempt began.

## Wrong guesses

- **Fewer training messages do not make scores faster.** Halving them changed nothing; only fewer steps did.
- We expected the last stage to be the limit, as in the simulation and [an earlier run](where-the-time-goes.md#after-the-changes). Here its forward requests took 20 ms, and the first stage's 34.
  Its partitions have twice as many changes each, but its groups prepared first. So the placement stays.
- One group of the first stage was the slowest in 58% of the backlog's steps, with twice the median latency. Sparing it the routing gained nothing in the next run, whose hosts were faster.
- Pings were a tenth of the routers' messages under the backlog, but delaying them gained no more than the noise, and would delay the detection of faults.

## What remains

Under the backlog, a step's critical path waited 113 ms for single forward replies, 66 ms for single servers in the preparation, and 20 ms for rows. That is before change 1.

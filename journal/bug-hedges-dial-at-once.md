# A busy group got healthy servers removed

**Found on** [400 machines](steps-on-400-machines.md#second-run). When 160,000 rows a second began, 35 servers left the view within three seconds, most for a link that seemed broken,
and four attempts were discarded. The run applied 96,000 rows a second.

**Evidence.** The trainers of two groups had the longest tail delays. The scorers of these two had made about 17 million visits each, and those of three other groups at most 3 million.
Four of those scorers were removed, and the other removed servers were mostly routers from all over the cluster. Links to trainers were open and had keepalives, so our first guess, new links
*between routers*, was wrong.

**Cause.** A router keeps links to three trainers of a group. If all three were merely late, a hedge or a first request went to any other member. A busy group is late for all 228 routers
at once, so all dialled its scorers at once. On these machines a first packet can then take seconds. After `link_timeout` each router reported a broken link, and the coordinator removed one end of each.

The simulation shows the same burst with a slow group and dials of 700 ms. It has the [calibrated costs](large-steps.md#calibration), seeds 1 and 2:

```
build/bin/simulate_load COSTS --training-load 4 --warmup-seconds 3 --seconds 5 --noise slow-group --dial-ms 700 --trace
```

| | Removals | For a broken link | Thousand rows a second |
|---|---|---|---|
| Before | 20, 21 | 3, 14 | 123, 102 |
| After | 11, 8, all within the slow group | 2, 5 | **62, 78** |

**Fix.** A node without an open link gets a request only if no linked one responds, or as a resend after hundreds of milliseconds.

**Tests.** `OnlyAResendOpensALinkWhileALinkedNodeResponds` and `FirstRequestPrefersABusyNodeToANewLink`.

**Cost.** Those hedges had lent the idle scorers to a group whose trainers all run a quarter of the time, so that case trains more slowly now. The fix has not run on machines.

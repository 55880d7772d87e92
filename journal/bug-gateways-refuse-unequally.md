# In an overload, one gateway refused most requests and another none

Found by a model measuring 400 machines at four times the base load, and reproduced with `simulate_load`.

**How it showed.** With equal loads, simulated gateways refused from 0 to 90%. Those that refused nothing had the latest answers.

**Cause.** Our first guess was that each gateway shrinks its limit alone, until the one with the least headroom starves. That explains a spread of about two to one.
A trace showed that the gateways without refusals were not in an overload at all. The first to detect it stop the growth of the servers' queue, and growth was the only evidence.
The others then keep the queue long, so the first ones refuse ever more.

**Fix.** From cluster version 5 on, a gateway that refuses tells its peers its throughput every 100 ms (`OverloadExchange`). If a quarter of them report, their median is the fair rate.
A gateway that serves a quarter more than that, behind a long queue, joins the overload. Above the fair rate, its allowed queue shrinks with the square of the ratio.

| Option | Outcome |
|---|---|
| Any lasting queue over 30 ms is an overload | Rejected by reasoning. Noisy hosts have one at a bearable load, and no local measurement tells the two apart. |
| An allowed queue that falls with the admitted share | Rejected by reasoning. It cannot reach a gateway that is in no overload. |
| One report suffices | Rejected by reasoning. A single slow host would spread its overload. |
| A longer queue below the fair rate | Built and dropped. The spread and the on-time rate stayed within the noise. |

**Results.** `simulate_load --training-load 0.05 --seconds 1`, one seed each, with the reports ignored and used. The options are those of [bursts.md](bursts.md#timers).

| Servers | Noise | Refused by the gateways, %: before | After | On time, thousands a second: before | After | Answered within 100 ms, %: before | After |
|---|---|---|---|---|---|---|---|
| 24 | quiet | 27 to 50 | 41 to 55 | 45 | 39 | 100 | 100 |
| 24 | noisy | 0 to 82 | 45 to 79 | 34 | 28 | 99.6 | 99.3 |
| 24 | wakeups | 0 to 65 | 36 to 62 | 30 | 37 | 89 | 98 |
| 398 | quiet | 0 to 54 | 16 to 44 | 77 | 102 | 89 | 100 |
| 398 | noisy | 0 to 68 | 15 to 67 | 53 | 62 | 90 | 93 |
| 398 | wakeups | 0 to 72 | 17 to 63 | 71 | 68 | 97 | 96 |

**Test.** `SharedOverloadTest.GatewaysRefuseSimilarShares`. Without the reports, one gateway serves 1.55 times as much as the other.

**Cost.** On 24 servers, two of three runs had about 15% fewer on-time scores. It has not run on many machines.

**Limits.** A gateway on a slow host still refuses more, since its answers are late sooner. An overload that under a quarter of the gateways absorb is not shared.
A lightly loaded gateway beside a flooded one refused up to 11% of its scores, with or without the reports.

# The HAProxy example removed overloaded gateways

Found by a model testing earlier leads on real processes.

- **How it showed.** In 4 of 7 scoring overloads of 45 s, HAProxy removed a gateway 1 to 3 times, which moved its scores and batches to the other.
- **Cause.** A readiness probe is a score, so it can get 429. HAProxy counts every status but 2xx and 3xx as a failure.
- **Fix.** `http-check expect status 200,429`. A gateway that answers 503 is still removed.
- **Test.** `test_haproxy_keeps_gateways_whose_probes_get_429`. Without the fix, HAProxy itself answers 503.
- **Cost.** If only one gateway is overloaded or at its connection limit, it keeps getting requests, and their clients must resend after its 429.
- **Rerun.** With the server sharing a core with six busy processes, one run each had 3 removals for 429 before and none after. About a quarter of the scores got 503 there, and so did probes, which still removed both gateways at times.

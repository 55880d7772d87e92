# The HAProxy example removed overloaded gateways

Found by a model testing earlier leads on real processes.

- **How it showed.** In 4 of 7 scoring overloads of 45 s, HAProxy removed a gateway 1 to 3 times, which moved its scores and batches to the other.
- **Cause.** A readiness probe is a score, so it can get 429. HAProxy counts every status but 2xx and 3xx as a failure.
- **Fix.** `http-check expect status 200,429`. A gateway that answers 503 is still removed.
- **Test.** `test_haproxy_keeps_gateways_whose_probes_get_429`. Without the fix, HAProxy itself answers 503.
- **Cost.** If only one gateway is overloaded or at its connection limit, it keeps getting requests, and their clients must resend after its 429.

# The HAProxy example removed overloaded gateways

Found by a model testing earlier leads on real processes.

- **How it showed.** In 4 of 7 scoring overloads of 45 s, HAProxy removed a gateway 1 to 3 times, which moved its scores and batches to the other.
- **Cause.** A readiness probe is a score, so it can get 429. HAProxy counts every status but 2xx and 3xx as a failure.
- **Failed attempt.** `http-check expect status 200,429`. A model testing it cut a gateway off during an overload. That gateway kept answering 429 for as long as
  HAProxy sent it requests, so 10 to 12 of 20 batches got 504, against none before. The original bug failed no client, so the line was removed again.
  Answering 503 while the version is stale was considered, but by the code that misses a gateway that has lost only its servers.
- **Fix.** Admission exempts probes, of which each HTTP thread has one in flight. An overloaded gateway thus scores its probe, and one that is cut off answers 503.
- **Test.** `ReadinessTest` in `tests/scoring/overload_test.cc`. The earlier test mocked a gateway whose probes got 429, and is gone.

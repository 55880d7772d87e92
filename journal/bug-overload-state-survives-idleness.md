# An idle gateway stayed in its last overload

Found by a model testing the cluster under stress.

**How it showed.** After a 2 s overload and 30 s without a request, 35 of 40 pipelined requests got 429 in every burst. The same
burst had passed before.

**Cause.** Only answers update the admission estimates, so a burst met the limit of the last overload. The update that followed
discarded any interval over 2 s as a possible outage, and so the idle time never counted.

**Fix.** A request that finds its class without work in flight for 0.4 s ends the overload before it is judged. During an outage
requests stay in flight, so that still ends nothing.

**Test.** `PassingLoadTest.IdlenessEndsAnOverload` in `tests/scoring/overload_test.cc`, for live and bulk requests.

**Cost.** If all clients of an overloaded gateway back off together, the overload has to be detected again when they return.

# A lost request was resent after the score's timeout

Found by a model that ran the system tests on a busy machine.

**How it showed.** `test_half_of_the_owners[2-3-kill_after_half_have_applied]` once refused 13 scores as `unavailable`. That case drops scoring requests for a moment, on links that still answer pings.
One gateway's slowest scores took 0.98 s. The other one's took 1.83 to 1.87 s, and the timeout is 1.9 s.

**Cause.** A request is resent after twice the sum of its hedge delay and 120 ms, and each resend doubles that time. The first one needs hedge credit, which so many lost requests use up.
The cluster was slow before the fault, with a 99th percentile of 290 ms. A hedge delay of 340 ms gives resends after 0.92 and 1.84 s, which are those two figures.
This follows from the log and the code. Nine more runs under load did not repeat the failure.

**Fix.** A live request is first resent after at most the link timeout, so after 0.35, 0.7 and 1.4 s. Nothing changes while the hedge delay is under 55 ms.
A limit that follows the request's own timeout was not built: with `timeout_ms` of 20, it would resend without credit in every overload.

**Test.** `RoutedPassTest.LiveRequestReachesEveryReplicaWithinTheTimeoutOnASlowCluster`.

**Cost.** A live request that waits for 0.7 s on a slow cluster gets a second copy without credit, as it already did on a fast one.

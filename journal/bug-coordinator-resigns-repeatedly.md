# A one-way cut made the coordinator change every few seconds

Found by the simulation, once its liveness check sent batches.

**How it showed.** For a whole minute of broken links, each coordinator resigned after 1 to 4 s, because another seemed better connected.

**Cause.** A gateway that could hear the coordinator but not reach it took its commit notices for answers, and reported a working link. Another controller then counted that gateway as one that it could serve,
and took over. The notices stopped, the gateway reported the broken link, and the role went back.

**Fix.** The failure detector no longer takes a commit notice for an answer.

**Test.** `LastingFaultTest.OneWayCutToTheCoordinatorCausesNoRepeatedTakeover` saw 2 and 5 takeovers in 19 s without the fix, and none with it. It was not tried on real processes.

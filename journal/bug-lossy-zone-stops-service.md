# Partly fixed: a zone that loses messages stopped commits, and got valid batches refused

docs/failures.md admitted the stops. A model reviewing the journal showed them in simulation, and found the refused batches.

- **How it showed.** One of three replicas of each of four partitions loses a fifth of its messages to and from the other nodes. Scores were still refused after the first 5 s in 16 of 16 seeds.
  In 7 of them a producer was refused too. These counts predate d4fcd80.
- **Cause**, from reading the code. A lossy server answers repeated pings, so its reports of missing messages removed healthy servers. The view only shrinks until a step commits,
  so it could end with the lossy servers. Stalls while every server answers count against the batch.
- **Fix.** Servers number their statuses. A gap from a server in the view restarts the count of stalls. After three gaps a server is faulty, like one with repeated memory errors,
  until 40 status intervals pass without one. Any connected server that holds the state replaces a faulty one.
- **Test.** `LossyZoneTest.RefusesNoScoreAndNoBatch` replaces two tests that asserted the violations.
- **Cost.** A few bytes in each status. A server that is cut off three times in close succession returns 4 s later.
- **A coordinator in that zone** sees gaps from most servers, and marks none as faulty. Scores were refused in 12 of 12 seeds. Now every controller counts the gaps, and
  compares them in its connectivity, so that coordinator resigns, and its successor already knows the lossy servers. That costs one takeover.
  `LossyZoneTest.CoordinatorInTheZoneRefusesNoScoreAndNoBatch` passed the seeds 81 to 180. With three gaps for each server instead of two, one of 180 seeds refused scores for 5.4 s.
- **Open.** Losses only between servers leave no gap. A zone with half of the servers or more looks like the healthy side. Neither was tested.
- **Limits of the evidence.** The messages vanish, while TCP would delay them. Random link stalls of 0.2 to 1.4 s gave commit gaps of at most 640 ms and no refusal, in 10 runs. It was not run on real processes.

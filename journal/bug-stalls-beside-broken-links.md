# Partly fixed: stalls beside broken links interrupted a gateway's scores

Found by a model that simulated [noisy hosts](noisy-hosts.md#the-missed-liveness-bound).

- **How it showed.** Of 100 seeds of `KnownIssueStallsBesideBrokenLinksInterruptService`, two missed the liveness bound. In seed 33, 92 probes of a minute failed.
- **Cause.** A stalled server was removed because its group had a standby, although one gateway reached no other member. Each removal doubled its readmission delay.
- **Fix.** A server that is the only one of its group that some gateway reaches has no standby until it has been silent for a second. After a failed attempt it is judged like any other, so a slow one cannot stop training.
- **Result.** Neither seed fails any more, and one other of the 100 does, with 6 probes.
- **Test.** `StalledAttemptTest.OnlyServerThatAGatewayReachesOutlastsShortPauses` fails without the fix.
- **Cost.** While a gateway has such broken links, the death of that server stops commits for up to a second.
- **Open.** That is too rare for an expected failure, which now has stalls for half of the time, and fails in 6 of 24 seeds. In the one of 100, controllers that each miss other servers take over from each other after every stall, and each starts a recovery. No fix was tried.
  With `--noise always`, seed 9400014 had nine partitions with one remaining server each, and a score met stalls for its whole timeout of a second. No choice of servers helps there.

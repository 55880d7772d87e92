# A row over the work limit stopped a slow gateway's forwarding

Found by a model that ran `GatewayForwardsOnlyWhileItIsSlowerThanPeersThatAnswer` on more seeds.

- **How it showed.** In 3 of the first seeds, 1% to 9% of the scores were forwarded in place of a third.
- **Cause.** Any forwarded request without logits made its peer count as failed until the next query, also one that gets 413 on every gateway.
- **Fix.** The peer, which knows the error, omits its pass duration after any other failure. The messages are unchanged.
- **Test.** `RoutingTest.RowsOverTheWorkLimitDoNotStopForwarding` runs that scenario with 10 seeds, and seeds 80,001 to 80,030 pass too. Its share now counts requests with 413 among the forwarded ones, as it did among all.

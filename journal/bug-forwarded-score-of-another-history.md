# A forwarded score was not tied to the gateway's history

Found by two models testing the core.

**How it showed.** The commit token of a forwarded score named an earlier version than the score, so a cluster that was restored to that version accepted it. And a forwarding gateway that was cut off from restored controllers served version 22 after 475, under the old cluster id.

**Cause.** A forwarded call carried only a version number. The token and the cluster id came from the gateway's own last record.

**Fix.** The reply names the peer's newest record, and includes it if the gateway has not seen it. The gateway adopts it like a commit notice, and so its token covers it. It uses the reply only if that record is in its own history, and the version is not below the one that it had read. Otherwise it scores locally, which needs the controllers.

A separate commit notice before the reply was rejected, because messages may be reordered. Before cluster version 5, a reply without a record is accepted as before.

**Test.** `RoutingTest.ForwardedScoreIsOfTheGatewaysOwnHistory`.

**Cost.** About 20 bytes for each call, and a record in the replies that overtake its commit notice. Those replies wait for the end of the event loop's iteration. Not measured on many machines.

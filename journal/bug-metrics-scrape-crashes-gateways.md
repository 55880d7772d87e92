# A scrape of /metrics aborted its gateway after a node change

Found by a model testing node changes.

**How it showed.** After one automatic repair or a removal, every request for `/metrics` ended the gateway that got it. Prometheus scrapes all gateways, so that ended all scoring.

**Cause.** `AssessNodes` returned a vector in the order of the report, and the metrics indexed it by node id. A removed id leaves a gap. A server after the gap got its neighbour's `server_is_slow`, and an id past the end threw `std::out_of_range`, which nothing caught.

**Fix.**

- `AssessNodes` returns a map by `NodeId`, so there is no index to confuse. No other reader of a report indexes its nodes.
- The gateway drops removed nodes from a report once, for both bodies. Only the status did that, so the metrics could have listed a moved server's name twice.
- An exception while any HTTP response is formatted becomes a 500 for that request.

**Tests.** `MetricsNameTheSlowServerAfterAGapInTheNodeIds` and `ExceptionInFormattingFailsOnlyItsRequest`. The system tests scrape the metrics whenever they wait for healthy nodes or resize a cluster,
and the simulation formats both bodies for each status that it polls after a node change.

**Cost.** None measured; a `try` block adds no work to a response that does not throw.

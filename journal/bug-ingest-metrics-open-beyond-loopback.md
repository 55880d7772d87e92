# `ingest` serves its metrics to the network without TLS or a token

A model that checked the known issues against the promises found it.

- **How it showed.** With `--metrics-address 10.0.0.1:9400`, plain HTTP returned topic names, row counts and fraud counts, which gateways give only to the monitor right.
- **Cause.** The metrics server had a listener of its own, without the rule of `transport::Listener`. For the same reason it accepted any `Host`, so a web page could read it on loopback by DNS rebinding.
- **Fix.** It uses `transport::Listener` and `api::AccessPolicy`. A refusal alone would have left no way to scrape a container, so three options give a certificate, a key and the accepted tokens.
  A new connection now closes the oldest of 64. Before, eight idle ones kept a scraper out.
- **Tests.** `tests/system/ingest/test_ingest_metrics_access.py`, which replaces the expected failure.
- **Cost.** A command line with an address beyond loopback needs the changelog's step.

# Requests that waited for `min_version` delayed other connections

Suspected by a model reading the code, and shown in simulation.

- **How it showed.** One connection queued 2,000 requests of 10 rows for one version. Of the other connections' scores in 3.5 s, 2% were late or refused.
- **Cause.** Such requests reach admission only with their version, all at once, before an overload can be detected.
- **Fix.** Of what one connection releases at once, one pass is live and the rest is bulk.
- **Cost.** That rest yields to live scores. While they wait, only the limits on buffered requests bound them.
- **Test.** `IsolationTest.RequestsThatWaitForOneVersion`.

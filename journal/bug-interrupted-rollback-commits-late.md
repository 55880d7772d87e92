# An interrupted rollback committed a minute later

Also `abandoned-rollback-runs`. Found by a model testing the admin actions.

**How it showed.** A rollback waited in the socket of a paused gateway, and undid 252 acknowledged batches when the gateway went on. And a
corrected command with the same `--request-id` kept the interrupted rollback alive, which then committed in its place.

**Cause.** A request had no age: each node started its timeout on arrival. The queue matched requests by id alone.

**Fix.**

- Each query carries a version that the sender has seen. An action starts only if this coordinator committed that version in the last
  10 s, and no other action has committed since. The commands read the status before every send.
- An action starts or commits only within a second of such a query, and a gateway repeats it only while the connection is open. So the
  10 s until a rollback is abandoned now keep its progress, but cannot commit it.
- Requests with one id and different contents are separate entries.

`seen_version` is optional over HTTP, because released programs lack it. Without it the gateway attests with its own version, once the
client's socket has acknowledged the first byte of the response, and not for a second after a stall of its own. That leaves one gap: a proxy that
holds such a request and then forwards it on a connection that it keeps open. Both example proxies close theirs with the client's.
`test_action_that_a_proxy_held_is_dropped` is an expected failure.

No gateway can close that gap and serve the programs of d6211c7. Take two runs: in one, such a program sends a request now through a proxy; in the other, it sent the request an hour ago and
gave up, and the proxy forwards it now. The gateway gets the same bytes on the same kind of connection, because the request has no time and no version, and
it must act in the first run. Answering a first request with 504 and acting on its resend does not help: the proxy may hold the resends too.

Requiring the key was tried, and reverted. The expected failure then passed, but `neurocut training pause` of d6211c7 failed with 400. Every admin request that follows that
release's docs lacks the key, so an operator's script could not have stopped bad training after the upgrade.

A started action is renewed by any version that was the newest in the last 10 s. The rule for starting would abandon every rollback with downtime,
during which nothing commits.

**Tests.** `tests/simulation/admin_request_test.cc` delays each kind of action in a gateway, in the network and in the queue; all its cases but
`ConcurrentActionsAllCommit` fail without the fix. The random admin workload also sends requests late. `tests/system/test_admin_requests.py` does so with real processes.

**Cost.** A command makes one more request. An HTTP action without `seen_version` takes up to about 200 ms longer. Of concurrent actions with one, all but the first get 504 and are resent.

## The key is required

The argument above shows that no gateway can serve requests without the key safely, and a late rollback undoes acknowledged training. So they get 400, with
the upgrade step in the changelog. Of the commands, only those before e6a0ecc lack the key. That deleted the gateway's attestation, its detection of
its own stalls, and the TCP acknowledgement. `test_action_that_a_proxy_held_is_dropped` passes.

# `status` and `export` stayed on a gateway that was cut off

A model testing the operator's tools suspected it, after [the same bug in `archive`](bug-archive-stops-in-network-partitions.md).

- **How it showed.** `status` printed the phase `unknown`, although its second `--url` worked. An export of 13 s took 45 s if its first gateway was cut off meanwhile, and no longer saw training's backlog.
- **Cause.** Such a gateway answers a status request with 200, after a second, so the client did not fail over. `bench` and the Python client's `get_status` read the status in the same way.
- **Fix.** Each of them tries the next gateway after a status without a coordinator or a version. That export now takes 25 s, which includes one request's timeout of 10 s.
- **Tests.** `test_status_skips_a_gateway_that_is_cut_off` and `BacklogFailoverTest.DisconnectedGatewayDoesNotHideABacklog`.
- **Cost.** While no gateway reaches a coordinator, a status takes a second for each gateway.

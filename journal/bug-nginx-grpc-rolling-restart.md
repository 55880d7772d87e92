# The nginx example avoided healthy gateways, and kept a hung one

Also recorded as `nginx-keeps-hung-gateway`. Both were found by a model testing the clients.

**Symptom.** A restart in turn failed every gRPC call for 8 s with "no live upstreams". With one gateway paused, every second HTTP score took 1 s, for as long as the pause lasted.

**Cause.** The gRPC pool had nginx's passive checks, which excluded both gateways. The HTTP pool had none, to avoid just that.

**Fix.** Both pools have passive checks, and list each gateway again as a backup without them. They prefer the gateway with fewer open requests, and close idle connections after 2 s,
because a hung gateway fails fast only in a new handshake.

The first attempt also stopped resending after 3 s. A model testing it found that half of the scores with a longer `timeout_ms` then failed on a cut-off gateway
(`nginx-does-not-resend-slow-503`), so that limit is gone.

**Tests.** Each `test_nginx_` case in `system/test_proxies.py` fails with the example from before its fix. The reproductions pass.

**Cost.** While no gateway can score, a score waits for its timeout up to four times. One request in 10 s tries a hung gateway, and waits 1 s. A request that is sent on an open connection just after a gateway hangs still waits for its client's timeout.
nginx has no active probes, so a load of batches alone keeps using a gateway that is cut off from the cluster.

# Behind the nginx example, a refused batch was applied

Found by a model testing the clients.

**Symptom.** While gateways were killed, 57 to 115 batches in each run got 429, "nothing was applied", and were applied.

**Cause.** The example resent every request after a connection error. The first gateway had submitted the batch, and the client saw only the second one's refusal.

**Fix.** nginx resends a POST that has reached a gateway only for scores. Batches and admin actions get its 502 or 504. The HAProxy example never resent them, and gRPC only scores.

**Test.** `test_proxy_never_resends_a_request_that_may_take_effect` in `system/test_proxies.py` fails with the released nginx example. The reproduction passes.

**Cost.** Producers behind nginx see a gateway's failure, and must resend, as the shipped clients do.

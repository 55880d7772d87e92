# A score's age at the client

A gateway that stopped for 4 s between its age check and its write made the Python client return a 3.5 s old score
marked 56 ms. Only the client can see that delay.

Adding the whole round trip is a valid bound, but counts the gateway's own time twice. A request that computes for 1 s,
or waits 2 s for `min_version`, would be stale at every attempt. So the gateway reports the time from the request's
arrival to the age check, and clients add only the rest. Without that report they add the whole round trip. It is a
header, not a JSON key, so that programs which reject unknown keys keep working.

`neurocut score` checks the age when it takes a response from its pipeline, not when the response arrives.

## Why other clients must add the transit time

No change of the gateway can include it. The bytes of a response are fixed when they are written, and are the same whether the network, a proxy or
the client's own socket then holds them for 1 ms or for an hour. So no stated age bounds the age at the reader. Stating an expiry time instead would
still leave the comparison to the client, and would need synchronized clocks. The gateway does what it can see: it closes a connection before
bytes that it still queues become stale.

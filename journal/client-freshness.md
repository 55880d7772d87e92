# A score's age at the client

A gateway that stopped for 4 s between its age check and its write made the Python client return a 3.5 s old score
marked 56 ms. Only the client can see that delay.

Adding the whole round trip is a valid bound, but counts the gateway's own time twice. A request that computes for 1 s,
or waits 2 s for `min_version`, would be stale at every attempt. So the gateway reports the time from the request's
arrival to the age check, and clients add only the rest. Without that report they add the whole round trip. It is a
header, not a JSON key, so that programs which reject unknown keys keep working.

`neurocut score` checks the age when it takes a response from its pipeline, not when the response arrives.

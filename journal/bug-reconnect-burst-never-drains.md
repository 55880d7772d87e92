# After a burst of TLS connections, no new client got a score

Found by a model testing recent changes. It was a regression of [the paced handshakes](bug-connection-burst-stops-scores.md), and was never released.

- **How it showed.** 2,000 Python clients connected to a gateway with one thread at once, as after its restart, and retried. 738 to 971 got a score in the first seconds, and then none for 60 s.
- **Cause.** `HandshakeQueue` was strictly first in, first out. Once its delay passed the clients' timeout of 4.9 s, every handshake was computed for a client that had closed its socket and queued another.
- **Fix.** A connection whose client has closed is dropped without a handshake. That alone would still answer each client just before its timeout, so in a queue of over 500 ms the newest and the oldest take turns.
  Serving only the newest would starve a client without a timeout.
- **Result.** On a busy machine, all 2,000 clients were served within 20 s, and 4,000 within 45 s, in one run each. Before the pacing that took 10 s and 15 s, while scores on open connections failed.
- **Tests.** `HandshakeQueueTest.ClientThatHasClosedCostsNoHandshake` and `NewestAndOldestOfALongQueueTakeTurns`.

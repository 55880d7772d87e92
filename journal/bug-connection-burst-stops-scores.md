# A burst of new TLS connections stopped the scores of open connections

Found by a model measuring [floods of queries](connection-limits.md#floods-of-queries), which left 516 ms on a new connection unexplained. Another model repeated that with TLS.

- **How it showed.** While 2,000 clients connected at once, the scores on open connections waited for up to 3 s, and many failed.
- **Cause.** A serving thread accepted 64 connections in each iteration, and answered every ClientHello at once. That takes 0.6 ms with P-256, and 4 ms with the P-384 key share that
  clients with this machine's OpenSSL configuration send. 90% of the gateway's samples were in libcrypto. A score needs about five iterations.
- **Fix.** `HandshakeQueue` defers the first read of each accepted TLS connection. It runs one handshake, and then leaves the thread to other handlers for as long. If those delay it, the next run is that much longer, up to 5 ms.
  Links between nodes use it too.
- **Test.** `HandshakeQueueTest.OtherHandlersRunBetweenTheHandshakesOfABurst`.

A gateway with one thread got 2,000 scores a second, and 2,000 connections that sent a ClientHello within 0.1 s. It shared two cores of a busy machine with the other nodes. Three alternating runs:

| Key share; length of the run | Variant | Missed scores, % | Score p99, ms | Seconds until the last ServerHello |
|---|---|---|---|---|
| P-256; 4 s | Before | 35, 33, 29 | 303, 279, 250 | 1.4, 1.3, 1.2 |
| | **Chosen** | 0, 0, 0 | 25, 16, 32 | 3.2, 2.8, 3.2 |
| P-384; 10 s | Before | 89, 88, 87 | Failed | 15, 9, 9 |
| | **Chosen** | 0.4, 7.4, 0 | 38, 82, 22 | 20, 21, 18 |
| P-384, some minutes earlier | Before | 52, 77, 77 | 2,687, then failed | 5, 7, 7 |
| | One handshake in each iteration, without the delay | 2.5, 5.0, 16 | 56, 66, 76 | 7, 8, 12 |

- **Cost.** The last connection of a burst waits about twice as long. A single connection is not delayed. A score on a connection that is itself part of a burst waits for the handshakes before it.
- **Not tried.** Refusing P-384 would make OpenSSL ask such clients for another key share, but would lock out those that offer no other. Handshakes on threads of their own would have to move each connection between event loops.

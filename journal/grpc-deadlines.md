# gRPC deadlines, resets and abandoned requests

**Problem.** A gRPC client resets each call whose deadline passes. At 2,000 calls a second with a deadline of 50 ms, a server stall of 0.7 s
exceeded nghttp2's limit of 1,000 resets and 33 a second, and the connection got `GOAWAY`. The gateway ignored `grpc-timeout`, and counted a request
only when it wrote the response, so the stall was in no metric.

## The reset limit

The limit defends against rapid reset (CVE-2023-44487), in which a client escapes the limit on concurrent streams by resetting each call at once.
The options were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Raise nghttp2's limit | The rate of a legitimate client is its whole call rate, so this removes the defense. |
| Answer at the deadline, before the client resets | The client's timer starts first. nghttp2 also counts a reset of a closed stream. |
| Exempt every call with `grpc-timeout` | An attacker adds the field. |
| The same limit in `ResetLimiter`, with one exempt reset for each call that reached its deadline | Chosen. |

A call is exempt if its connection is authenticated, and it lasted half of its timeout and at least 1 ms. A client could already end calls at
about that rate with `timeout_ms`, and without a reset. When the gateway's own thread stalls, a call and its reset arrive in one read, as in
the attack. So the input that follows a stall of 200 ms or more counts as having arrived when the stall began. A shorter stall uses the burst.
Cancellations without a deadline, such as those of hedged calls, are limited as before.

On a busy machine, a client without `TCP_NODELAY` still got `GOAWAY` in 5 of 12 runs, and one with it in none. Its resets get no response, so Nagle's algorithm held the next calls
for the 40 ms of a delayed acknowledgement, and they were only 10 ms old at their own resets. The gateway now acknowledges a reset at once: 0 of 12 runs.

## The deadline

It only shortens `timeout_ms`. If it replaced the default, a channel-wide deadline of a minute would keep scores queued for that long.

## Oversized metadata

Returning an error from nghttp2's header callback either closes the connection or resets the stream without a message. So the gateway reads on,
and fails the call with a status. It still closes the connection above 64 KiB, where nghttp2 refuses a single field too: one byte of HPACK can
expand to 4 KiB, and each field is validated.

## Abandoned requests

They count as `code="cancelled"`, and stay out of the latency histogram, where they would only show the client's timeout. The alert takes them only
for scores and batches, since a probe needs no token, and anyone could raise it by abandoning probes.

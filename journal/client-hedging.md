# Hedging in the clients

## Problem

On 400 machines, the late scores came from the few gateways whose hosts took most of their CPU time. Such a gateway can [forward](score-tail.md) the work, but it must
still read the request and write the reply, and waits for its host each time. Only a client can leave it out.

## Design

A small score without a response after the 93rd percentile of the recent latencies, and at least 10 ms, also goes to a random other gateway. Hedges are at most a tenth of the requests.
**A client whose hedge is answered first stays with that gateway.** Its time on a gateway is then inversely proportional to that gateway's share of late scores.

| Option | Outcome |
|---|---|
| Hedge, and keep spreading requests evenly | Rejected by arithmetic. With a median of 19 ms, a hedge after 28 ms is itself late a third of the time, and two slow gateways of 16 use up the budget. |
| A latency estimate for each gateway | Not built. A client with few requests has old estimates, and must send requests to slow gateways to renew them. |
| Close the slower attempt's connection | The gateway counts that as an abandoned request, which raises an alert from 1% on, and the next hedge needs a handshake. The attempt ends in the background instead. |
| Let any outcome of the hedge end the request | A refusal or another cluster's answer would replace a score that is about to arrive. Only a hedge's score counts. The first attempt's error counts, because the hedge's gateway may be silent. |
| In Python, run every attempt on a thread | Not built: each score would pay two thread switches. The calling thread waits for the socket, and threads start only for a hedge. |

The benchmark's gates are defined for an even load without hedges, so `bench --hedge` is off by default and marks its report. Its ticks act as 64 clients. It records the scores of both
attempts, and `verify` checks both.

## Results

Four gateways on four busy cores, of which one is stopped for 10 to 80 ms about every 100 ms. One run each.

| Client | Late scores without hedges | With them | p99, ms |
|---|---|---|---|
| `bench`, 3,000 scores a second for 6 s | 2.3% | 0 | From 64 to 7.7 |
| Python, 8 clients of 60 scores | 6 of 480 | 0 | From 51 to 6.5 |

The Python client's median stayed at 1.0 ms.

## Limits

- Opening a connection is not hedged in Python, and neither is a client's first request.
- A gateway that has recovered gets clients back only when scores are late elsewhere.
- A hedged row counts twice in the gateways' metrics of scores and fields.

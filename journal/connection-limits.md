# Keeping one client from exhausting a gateway

## Problem

- 140 connections that pipelined `GET /` without a token and read nothing held the one budget of 512 MiB,
  and every score got 429.
- Idle connections could take every file descriptor, so the gateway could not reconnect to a server.
- 32 requests of 6,250 rows with a future `min_version` held the admission limit for 60 s, even after
  their clients had disconnected.
- 4,000 pipelined `GET /metrics` were formatted one by one on the thread that serves scores.

## Buffers

An equal share of the budget among the open connections was rejected on paper: connections that arrive one
after another would hold a harmonic sum, about 7 times the budget. Each connection has a fixed reserve
instead, the budget divided by the connection limit. So refusals start below twice the budget, and a
connection without a token gets only its reserve.

## Disconnects

A client may shut down its sending side and still get its responses, and TCP shows that exactly as it shows
a close. Only output tells them apart, because a closed socket answers with a reset. `100 Continue` would
do, but simple clients do not expect it. Every response starts with `HTTP/1.1 `, so the gateway sends those
9 bytes early.

## Floods of queries

A connection has at most 16 queries in progress, status and readiness requests share service calls and
formatted bodies, and at most 8 producer queries reach the controllers at once. A cache with a lifetime was
not tried, because a status must include every commit before its request.

The slowest score on a new connection during a flood, in ms. Three alternating runs, with one HTTP thread,
on a machine that was also compiling:

| Flood | Before | After |
|---|---|---|
| `/metrics`, 1 connection x 4,000 | 1,578 to 2,519 | 12 to 27 |
| Producer queries, 8 x 4,000 | 198 to 234 | 9 to 20 |
| `/metrics`, 2,000 new connections x 2 | 1,528 to 2,633 | 299 to 516 |

The last row was 411 to 1,004 while the gateway accepted one connection in each turn of its event loop. It
now accepts up to 64. What remains was not profiled.

The lower pipeline limit exposed a fault by reading: a stream that was paused and resumed within one
delivery kept receiving, so its input buffer could grow without bound.

# gRPC without the gRPC library

## Problem

Standard inference clients speak gRPC. One binary serves every role, so whatever it links, each of 1,000 server
processes loads. gRPC also needs the guarantees of the HTTP interface: a token check before a body is buffered,
one buffer limit, and a freshness check right before the bytes are written.

## Options

CPU time and peak memory of `neurocut --help` with each library preloaded. Times are means of 40 starts, in
three alternating rounds on a loaded machine.

| Library | CPU, ms | Resident, MB |
|---|---|---|
| None | 17.0, 17.7, 17.4 | 13.0 |
| grpc++ 1.51 with reflection | 25.6, 27.2, 26.1 | 17.2 |
| nghttp2 1.52 | 16.9, 17.5, 17.9 | 13.4 |

| Option | Result |
|---|---|
| Link grpc++ | Every process pays 9 ms and 4 MB. It needs a second port, threads, TLS settings and limits of its own, and it decides when a finished response leaves, so the last freshness check comes too early. Not built. |
| Load grpc++ with `dlopen` in gateways | Servers pay nothing, but the other drawbacks remain, and the packages get a plugin. Not built. |
| nghttp2 on the HTTP port and its threads (chosen) | No new port, thread or credential. gRPC's own layer is a 5-byte prefix and two trailers, and reflection is 20 lines over protobuf's descriptors. |

A running server had the same three threads before and after, and 177,608 against 177,656 kB of private memory.
The price is that we own the call logic, and have no compression and no server-side deadlines. The tests therefore
use gRPC's C core (tritonclient) and its Go implementation (grpcurl) as clients, and a fuzzer.

A first comparison of the whole binary showed 5 ms more at start, which looked like the cost of this change. It
was Highway's shared libraries, added at the same time: preloading only them gave 22.2, 23.2 and 22.9 ms.

## Version order

One version floor for a whole HTTP/2 connection would starve a large call, because small ones overtake it and
raise the floor each time it is scored again. Answering in order would block a shared channel behind its slowest
call. So each call has a pipeline of its own, the same class as an HTTP/1.1 connection has: a stream is ordered,
and unary calls are independent.

## Backpressure

Pausing the socket, as for HTTP/1.1, would also stop the window updates that pending responses wait for. A full
call withholds only its own window. The socket pauses only while the client does not read.

## Protobuf's expansion

An empty input tensor takes 2 bytes on the wire and over 100 in memory, so a 32 MiB message could take gigabytes
before any check. The fields of a large message are counted before it is parsed.

## Cost to `/v1`

Moving the request path into a class that both protocols share left `http_benchmark` at 38,900 instructions for
each score on the serving thread, against 39,200 before (callgrind). Timings on the loaded machine varied more
than that between runs of one binary.

## Latency of each client in the first release

Median milliseconds for one request at a time on loopback, from `bench/gateway/time_interfaces.py` with release `69dee94`.
[performance.md](../docs/performance.md#files) has later figures for the first three clients. The
model has three fields and 200,000 neurons, on two servers with one thread each. The cluster and the clients
shared three cores of a busy AMD EPYC machine.

| Client | 1 row | 100 rows | 10,000 rows |
|---|---|---|---|
| [Python client](../docs/api.md#python-client), `/v1` | 2.6 | 9.6 | 553 |
| `tritonclient.http` | 2.8 | 10.4 | 457 |
| `tritonclient.grpc` | 3.8 | 11.6 | 476 |
| `curl`, `/v1`, with its process start | 20 | 26 | 539 |
| `grpcurl`, with its process start and reflection | 34 | 41 | 570 |

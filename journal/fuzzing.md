# Fuzzing the parsers

## Problem

Gateways parse bytes from clients, and every node parses files that may be damaged.

## Choices

- Random bytes fail the first checksum, so the log and checkpoint targets read their input as a list of blocks,
  write those with valid checksums, and then apply the damage that the rest of the input describes.
- The connection target runs the real sessions over a stream in memory, with small limits, so it reaches flow
  control and refusals. It checks that no buffered byte stays charged.
- The body target also requires that a second JSON parser accepts whatever ours accepts, because simdjson
  validates only the values that are visited.

## Results

Four minutes for each target found no failure.

| Target | Inputs |
|---|---|
| `connection` | 241,000 |
| `body` | 2,006,000 |
| `frame` | 5,232,000 |
| `rows` | 1,852,000 |
| `log` | 1,981,000 |
| `checkpoint` | 1,975,000 |
| `snapshot` | 1,104,000 |

Debian's shared libraries (nghttp2,
protobuf and simdjson's first stage) are not instrumented. What the state machines do with a well-formed message
from an authenticated peer is not fuzzed.

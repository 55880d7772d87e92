# Links between nodes

## Problem

On the target machines a packet costs about 70 microseconds of CPU on each side (a prototype's
figure), and a process may have over 1,000 links. Sends must be few, and idle links small.

## Choices

The rejected options were judged by reasoning alone; none was built or timed.

| Question | Rejected | Chosen |
|---|---|---|
| TLS | `asio::ssl::stream`: one send for each 16 KiB record | A custom BIO that appends all records to one buffer, then one send |
| Reading | `async_read_some`: a speculative `recv`, and a buffer held by each idle link | `async_wait`, then one `recv` of at least 256 KiB into a block cached by the thread |
| Simultaneous dials | Sending before the reply: the losing connection holds frames | Frames wait for the reply, and the lower node id's dial wins. It costs one round trip for each connection |
| Network cuts | `TCP_USER_TIMEOUT`: it also closes a paused peer's link once its window is full | `TCP_INFO` every 250 ms on links with pending bytes; a redial after 2.25 s without an ACK |
| Queue bound | A flat 64 MiB: a probe behind one large frame would close a healthy link | 64 MiB once the peer has taken nothing for 500 ms, and 576 MiB otherwise |

`async_wait` costs one `epoll_ctl` for each readiness event, and each loop iteration ends with an
empty `epoll_wait`. Neither sends a packet. Removing them needs Asio's private reactor interface.
The redial after a cut has no test yet.

## Large messages

A frame holds at most 512 MiB, and a larger message used to halt its sender. A higher limit would only
move the fault to 2 GiB, where Protocol Buffers stop, and so would cutting up the serialized bytes.
Splitting in the protocol would have to be repeated for gradients, deltas and each later message. So the
transport walks a large message by reflection, and sends each bytes field in fragments of 1 MiB with the
field's path. Smaller messages are encoded as before. The cost is the full protobuf runtime instead of the
lite one. Later messages on the link wait behind a large one, because links keep their order.

The queue limits had to follow. The fixed limit of 576 MiB would have closed the link at the next heartbeat,
so it now grows with the largest queued message. The stall timeout of 500 ms would have counted the time
that the sender spends encoding, so a stall is now counted in health checks.

## Measurements

`build/bin/link_benchmark`: two loops on loopback, three runs of 0.5 s, on a 32-core virtual machine
that was compiling at the time (load average 18), which makes the first row noisy.

| Payload, messages in flight | Plain, round trips/s | TLS, round trips/s | Sends for each message |
|---|---|---|---|
| 100 B, 1 | 19,692; 3,948; 11,688 | 18,770; 4,024; 4,226 | 1.0 (and 1.0 `recv`) |
| 100 B, 1,000 | 1,282,000; 907,190; 908,000 | 814,000; 744,000; 838,000 | 0.001 |
| 64 KiB, 64 | 7,020; 8,634; 8,058 | 5,854; 4,262; 7,578 | 0.07 |

## What failed

`UpdateAddresses` first closed any connection to a peer whose address changed. The simultaneous-dial
test lost a frame: the peer had already connected from its new address. Now only a connection that
was dialled to the old address is closed.

## Where a message's CPU time goes

Profiles of secured clusters under scores and training, with a twentieth of the stand-in on four shared cores. Percent of the nodes' samples:

| Activity | 2 x 3 servers of two threads, at 0.22x | 40 x 1 of one thread, at 0.06x |
|---|---|---|
| The engine, with the scrub | 63 | 47 |
| Passes' payloads, and integer columns | 8.0 | 9.5 |
| OpenSSL | 3.9 | 7.9 |
| `send` and `recv`, with the loopback's delivery | 3.3 | 7.2 |
| `epoll`, timers and yields | 2.0 | 3.0 |
| The transport and Asio | 2.1 | 4.2 |
| Protocol Buffers | 1.7 | 3.2 |
| `malloc` and `free` | 2.8 | 3.9 |
| `memmove` and `memset`, mostly the engine's | 3.4 | 2.3 |

Outside the engine the profile is flat. A request takes seven system calls. Pure acknowledgements are 4% of the packets between gateways and
servers, so there are none to save. In the simulator at 4x on 400 servers, stage requests and replies are 85% of the messages and 70% of the bytes.

**With many servers on one machine, the largest item is the scrub,** whose pace is a share of a core for each server. It was a quarter of all samples with 40
servers at 0.03x. With 120 it was two thirds of a server's, and four cores served no score on time. A slower pace would detect errors later, so it is unchanged.

Small changes were measured on 24 servers, as samples relative to those in the kernel's TCP code, which they do not affect. That unit is 5% of
the cluster's time. Two alternating runs each:

| Variant | TLS | Allocation | Event loop |
|---|---|---|---|
| Unchanged | 2.32, 2.25 | 1.01, 1.01 | 1.70, 1.71 |
| No OpenSSL error queue for good records; no zeroed frames; no clock or allocation for a flush | 2.28, 2.21 | 1.03, 0.96 | 1.72, 1.64 |
| That, and TLS buffers kept by each link (34 kB) | 2.29, 2.22 | 0.82, 0.88 | 1.76, 1.71 |
| That first change, with no fast bins and a larger thread cache in `malloc` | 2.25, 2.26 | 0.91, 0.92 | 1.69, 1.74 |

None gains 1%, and `link_benchmark` resolved none, so none was kept. On the target machines a message costs about ten times as much in the tunnel as
in the process, so only fewer messages and [fewer bytes](pass-payloads.md) help there.

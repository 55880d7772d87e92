# Host name lookups

## Problem

Asio runs all lookups of an `io_context` on one thread. When the DNS server did not answer for one
dead controller, each redial queued another lookup of that name, and a restarted gateway connected to
no node. The destructor of the `io_context` also joins that thread, which delays a shutdown.

## Options

| Option | Assessment |
|---|---|
| A fixed pool of threads | A lost zone has over 100 names, which fill any small pool. |
| `getaddrinfo_a` | It is such a pool, of 20 threads. |
| c-ares | It bypasses the name service switch, so names could resolve differently than for etcd and other programs. |
| One detached thread for each address with a lookup in progress | Chosen. Redials share the lookup, so there are at most as many threads as peers. |

A dial times out after 1.5 s and is repeated up to 0.5 s later. A lookup that always ends in that gap
would never open the link, so a result that nobody awaits is kept for the next dial. Nothing else is
cached, so a changed record costs at most one failed dial.

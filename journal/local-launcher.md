# Ports, locks and shutdown of a local cluster

**Problem.** Tests start several clusters at the same moment, one may have 1,000 servers, and any node
can be killed and must come back on its port. `down` must not signal a recycled process id. These
choices were made by reasoning; the rejected options were not built.

## Ports

| Option | Why not |
|---|---|
| Bind port 0, close the socket, pass the number on | The port is in the ephemeral range, so any outgoing connection can take it before the node binds, and again at each restart. |
| The supervisor binds and passes the sockets down | etcd cannot inherit a socket. A dead node's port would also keep accepting connections, which hides the failure from its peers. |
| Fixed blocks below the ephemeral range on 127.0.0.1 | Another cluster can take a stopped cluster's block, so recoveries would often move etcd's peer addresses. |

**Chosen.** Internal ports are on a `127.x.y.z` address derived from the cluster id, between 10,000 and
32,000. The supervisor holds one abstract Unix socket for each port, named after it, which excludes
other launchers atomically and disappears on `kill -9`. Gateways stay on 127.0.0.1, which clients
and proxy settings expect. A gateway port that the user chose is never moved silently: a client with
the default URL would then train whichever cluster had taken it.

## Finding processes

A process id in a file can be stale. Each directory has a POSIX record lock instead, and `F_GETLK`
returns the live holder. `flock` and open-file-description locks do not report one. `down` opens a
pidfd, checks the holder again, and signals through the pidfd.

## Shutdown and logs

The supervisor stops nodes with `SIGKILL`. Nodes must survive that anyway, it also ends paused
processes, and every `down` then exercises recovery. Nodes append to their log files directly, because
a pipe through the supervisor would block them all while it is paused. The price is that rotation can
lose the lines written during one copy.

## Measured

On a shared 32-core machine, single runs: `up --detach` of `examples/small.toml` on 12 servers took
0.8 s, and `down` 0.15 s.
With 400 servers they took 7.4 s and 0.8 s, and with 1,000 servers 10.3 s and 1.2 s.

# Who may use a cluster without credentials

The quick start, `make demo`, curl and the Python client know only a URL. They had to keep working unchanged, while other accounts lose the admin right
([the bug](bug-default-up-gives-local-users-admin.md)).

## Gateways

| Option | Result |
|---|---|
| `--secure` by default | Breaks every released example. |
| An admin token in the data directory, or under the home directory | The commands could find it. curl and released clients would not. |
| A Unix socket for admin requests | Released clients cannot use it. |
| **The owner of the peer's socket** | Chosen. No client changes. |

The lookup is one `sock_diag` query, or a scan of `/proc/net/tcp` on a kernel without it. It is made only for a request that needs more than the score or monitor right, and a success is kept for the connection. So a score makes no lookup.

Three traps, each with a test:

- The kernel reports user 0 for a socket that its process has closed. "Send and close" would be root. So the entry must have an inode.
- After a reset, the same addresses can belong to a later connection of the owner. So the gateway's own socket must still be connected after the lookup.
- A query for a missing connection returns a listener on that port. So the reply's ports are compared. Only a reset makes a loopback connection go missing, so the second test covers this case too.

**The train right** is closed too. With it, a user can teach the model that a card is good, or claim another producer's sequences so that its batches are dropped as duplicates.
The cost is a step for producers under other accounts. A list of trusted users would be a second access system beside tokens, so the step adds credentials instead.

**Proxies.** A proxy is the peer, so its clients get its user's rights. The example configurations run their workers as `haproxy` and nginx's user, which get only scores and monitoring.
Refusing requests with `X-Forwarded-For` was rejected: neither example, nor any TCP forwarder, sends it, so it would protect only some setups and break others.
Gateways forward only scores to each other, over links and after the check of the right.

## Links and etcd

Mutual TLS on links would encrypt every pass. The same lookup costs one query for each end of a link. The dialer checks too, because anyone can bind the port of a stopped node.

etcd cannot make that lookup. Unix sockets for it would change its peer URLs, which are stored in its log, and limit the data directory's path to about 90 bytes. So it gets mutual TLS, from an
authority whose key is never stored. `up` writes the keys while all nodes are stopped, and an earlier release ignores them, so there is no mixed state and the way back is open.

## Cost

All on three cores of a machine at a load near 45. Single calls, three rounds:

| Call | Time | Made |
|---|---|---|
| The lookup by `sock_diag` | 4.0 to 4.3 us | Once for a connection that trains or administers, and once at each end of a link |
| The lookup in `/proc`, with 2,200 sockets | 1.4 to 1.5 ms | Instead, on a kernel without `sock_diag` |
| Hashing a token and comparing it with four | 0.31 to 0.37 us | For each request with credentials |

A cluster of one server, with ac0de591 and this change in turn, four times each. One Python connection sent 60 batches and 5,000 scores, one at a time, and all scores were equal. Each figure is a run's median, or its mean for the CPU time.

| | Before | After |
|---|---|---|
| Score without credentials, us | 157, 151, 142, 194 | 229, 145, 142, 177 |
| The gateway's CPU time for it, us | 70, 69, 58, 92 | 103, 61, 61, 87 |
| Score with credentials, us | 454, 303, 349, 440 | 429, 377, 207, 536 |
| Batch without credentials, whose commit now has TLS, ms | 7.1, 9.3, 6.1, 8.6 | 7.2, 6.5, 6.4, 8.6 |
| `up` without credentials, s | 0.73, 0.71, 0.58, 0.78 | 0.69, 0.74, 0.59, 0.75 |

The noise of that machine exceeds every difference.

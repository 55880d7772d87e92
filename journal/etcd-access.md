# Letting only controllers into etcd

etcd 3.4 had to refuse the certificates of servers and gateways, also those of existing deployments and of removed nodes, without a stop of all controllers ([the bug](bug-server-key-opens-etcd.md)).
A member reads its trusted certificates once, at its start, and cannot be restarted while another controller is down. So what it trusts must include every future replacement.

| Option | Result |
|---|---|
| A name in controllers' certificates, with `--client-cert-allowed-hostname` | Tried on 3.4.23. It refused the server, but also etcd's own JSON gateway, which the controllers use: every request failed with "client certificate authentication failed". |
| `--peer-cert-allowed-cn` | One name for all controllers, and only the peer port. |
| etcd's users and roles | They do not cover the peer port, and each cold start would have to create them again. |
| Revoking all servers' certificates | An added server is accepted until the controllers get a new cluster file. |
| A second authority | Three rounds of restarts: trust both, present the new one, drop the old. The first authority has `pathlen:0`, so it cannot sign the second. |
| A proxy in the controller, with etcd on Unix sockets | No step for the operator, but every raft message would depend on the controller's scheduling. Not built. |
| **Copies of the authority with name constraints** | Chosen. |

Every release has put both `localhost` and 127.0.0.1 into each node's certificate. A controller's now names only its host. `etcd-ca.crt` has two copies of the authority, with the same name and key: one excludes `localhost`, and the other 127.0.0.1.
Go accepts a certificate if either chain is valid. A server's fails both, and a controller's passes at least one, whatever its host.

For an existing deployment, the file also lists the present controllers' certificates, since Go trusts a leaf that is itself in the pool. The revocation list still applies to those.
So no certificate changes. Open members accept new controllers, because the authority is the same, and closed ones accept old and new. Any order of restarts works, and `credentials` needs no flag.

The weakness: the rule is an exclusion. A certificate of the authority that lacks one of the two names opens etcd. Only the holder of `ca.key` can make one, and `test_only_controllers_open_etcd` tries every node's.

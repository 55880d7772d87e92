# Under a default `up`, every local user can roll the model back

A model that checked the known issues against the promises found it.

- **How it showed.** A process of user 65534, which could read no file of the cluster, sent a rollback to version 0, and all training was undone. The same user could train, export, write to etcd and open a link as any node.
- **Cause.** Without credentials, loopback stood for "trusted", but every account of the machine reaches loopback.
- **Fix.** A gateway without tokens gives everyone the score and monitor rights, and the others only to a connection whose socket belongs to its own user or root. Links check that in both directions.
  Each `up` writes keys for etcd. `credentials --new-authority` adds credentials to an existing cluster, for producers under other accounts. [local-users.md](local-users.md) has the options.
- **Tests.** `tests/system/test_local_users.py`, `test_etcd_of_a_default_cluster_needs_a_controllers_key`, `test_up_closes_etcd_at_its_first_start` and `SocketOwnerTest`. The first replaces the expected failure.
- **Cost.** See local-users.md. A producer under another account needs the changelog's step.
- **Still open to local users.** The etcd of a hand-written cluster file without `credentials`, until its owner adds them; its controllers log a warning. A proxy passes on the rights of its own user.

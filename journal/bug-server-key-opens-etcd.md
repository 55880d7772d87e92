# Any server's key opens etcd

A model that checked the known issues against the promises found it.

- **How it showed.** The certificate of an active server, and that of a removed one, read and wrote the commit register through etcd's client port. The peer port took them too.
- **Cause.** etcd trusted `ca.crt`, which signs all nodes. A controller also took any node's certificate for an etcd member's.
- **Fix.** etcd trusts `etcd-ca.crt`, which accepts only controllers, and a controller requires a controller's name of a member. [etcd-access.md](etcd-access.md) has the options.
- **Tests.** `test_only_controllers_open_etcd` and its neighbours in `tests/system/test_credentials.py`, which replace the expected failure. `test_deployment_is_closed_node_by_node` follows the documented steps from 622ba7d2, and then replaces a controller.
- **Cost.** An existing deployment stays open until `neurocut credentials`, a copy and one restart of each controller. An earlier release's `replace` must not be used afterwards.

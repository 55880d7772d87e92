# `up --accept-lost-commits` succeeded without accepting anything

Found by a model testing the operator's tools.

- **How it showed.** After one accepted loss, a restored copy was started with the id in its `cluster.toml`. `up` exited with 0, the id stayed, and the version went from 45 to 5.
- **Cause.** Controllers ignore an id that is not the present one, because another controller may have accepted the loss already. They only logged that.
- **Fix.** `up` reads the id from the logs before the start. If the ready cluster still has it, `up` stops the cluster and names the id. A check before the start would refuse
  the id of a blocked cluster's message, where a server knows a later id than the logs.
- **Cost.** The option must be removed from a start script. The cluster serves from its first commit until it is healthy and stopped, as it would without the option.
- **Test.** `test_acceptance_with_an_outdated_id_is_refused`.

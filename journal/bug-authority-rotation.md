# The procedure to rotate the authority leaves servers that cannot start

A model testing backup and restore found it.

- **How it showed.** After a `replace` or an upgrade, the procedure gave hosts the keys of other servers. That showed only once the whole cluster was stopped.
- **Cause.** The procedure ran `init` a second time, which places the nodes anew. No command issued certificates for an existing cluster file.
- **Fix.** `neurocut credentials --new-authority` issues the authority, the tokens and each node's certificate from the cluster file.
- **Test.** `test_cluster_moves_to_a_new_authority_after_a_replacement` in `tests/system/test_credentials.py` follows the procedure, replaces a disk, and checks that the old
  token and key are refused. It fails on d6211c7, which lacks the command.
- **The original script** runs the second `init`. A copy that runs the command instead passes, also on a deployment that 69dee94 wrote.
- **Cost.** None beyond the old procedure's stop of all nodes.
- **Found in review.** An interrupted run left certificates of two authorities. It now leaves the marker of `replace`, so it must be repeated before any other command (`test_interrupted_move_to_a_new_authority_is_repeated`).

# `replace` gave a moved server the files of its old partition

Found by a model testing node changes.

- **How it showed.** The last server of a group had come from a repair. After `replace`, it waited for the files of an imported network from its dead group, and the cluster stayed blocked.
- **Cause.** A deployment learns of changes only through `cluster add` and `remove`.
- **Fix.** `replace` reads the servers' partitions from a gateway's status, and adds their files. The old partition's stay, since the server starts under the id of its cluster file.

| Option | Why not |
|---|---|
| Apply the committed configuration to the deployment | `GET /v1/admin/state` needs a commit, which a blocked cluster does not make. |
| Give the new host every partition's files | That is the whole network, to be copied to a host that is sized for one partition. |
| Refuse without an answer | `replace` must work on a stopped cluster, and for the only gateway's host. |

- **Test.** `test_replaced_server_that_a_repair_had_moved_gets_its_files`, also with the gateway down at first.
- **Cost.** Up to 3 s for each silent gateway. If none answers, the command says so, and must be repeated for a moved server that is its group's last.

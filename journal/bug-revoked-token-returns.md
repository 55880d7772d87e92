# A removed token works again after a gateway's disk is replaced

A model testing backup and restore found it.

- **How it showed.** After the documented rotation and the documented replacement of a lost disk, one gateway accepted the removed admin token and refused the current one.
- **Cause.** The tokens are in `authority/`, `client/` and `hosts/HOST/credentials/`. The procedure named only the first, and no command refreshed the others.
- **Fix.** `authority/` is the only place that an operator edits. `neurocut credentials` validates it and writes every other copy, also for `up --secure`.
  `replace` does the same for all hosts. The procedure for a lost disk starts with the command, which repairs deployments that were rotated before.
- **Tests.** `test_rotated_token_stays_removed` and `test_local_cluster_rotates_its_token_and_authority` in `tests/system/test_credentials.py` follow the procedures.
  They fail on d6211c7, which lacks the command.
- **The original script** edits the machines' files and `authority/` by hand, as the old procedure said, and that still leaves `hosts/` outdated. A copy that
  edits `authority/`, runs the command and copies `credentials/` passes.
- **Cost.** One command. It overwrites tokens that were edited under `hosts/`.

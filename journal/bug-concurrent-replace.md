# Two `neurocut replace` at once both exit 0, and one is lost

A model testing backup and restore found it.

- **How it showed.** Both commands printed their success, and the cluster file still named one old host.
- **Cause.** `ReplaceHost` read, changed and wrote the file without a lock.
- **Fix.** `replace` and `credentials` wait for a lock on the deployment directory. The cluster file is now written first, because it keeps the serial numbers
  of certificates that are then deleted. So a marker file names an interrupted command, which must be repeated before any other.
- **Tests.** `test_concurrent_replacements_are_all_kept` and `test_interrupted_replacement_is_repeated` in `tests/system/test_credentials.py`. The first failed on d6211c7, and the script passes.
- **Cost.** Concurrent commands run in turn.

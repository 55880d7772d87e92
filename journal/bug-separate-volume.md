# A directory on its own volume fails `export` at the end, and a resize leaves no cluster that starts

Also `export-to-symlink-fails`. Models testing backup and restore, and the public interfaces, found them.

- **How it showed.** `export` to an empty mount point, a link or `.` failed after the whole copy. With `nodes/` as a mount point, a resize failed after its commit point, and so did
  every later `up`. As a link, it was deleted, and the nodes moved to another disk.
- **Cause.** Both renamed a directory that the user had supplied.
- **Fix.** `CreateDirectoryAtomically`, which `init` and `import` share, follows links. It fills a directory that it cannot replace in place, with the file that makes it usable last.
  A resize deletes the old nodes' directories inside `nodes/`. It refuses at its start if one of them, or `cluster/`, is or contains a mount point or a link to a directory.
  Emptying those instead could delete files that are not the node's.
- **Tests.** Seven cases in `tests/system/test_special_paths.py` failed on d6211c7. Both scripts pass.
- **Cost.** In place, a crash can leave some entries without `model.toml`, which the user must delete.
- **Found in review.** A new ext4 volume has `lost+found`, which now counts as empty, and `DIR/.` failed late. `test_init_fills_a_new_file_system_or_directory` failed for both.

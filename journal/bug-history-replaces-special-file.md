# `bench --history PATH` replaces a special file with a regular one

A model testing against outside specifications found it.

- **How it showed.** A named pipe became a regular file. As root, `/dev/null` would have too.
- **Cause.** `ReplaceFile` renamed over whatever was at the path.
- **Fix.** For every caller, it now follows a symbolic link, and refuses anything but a regular file. `bench` checks that before the run.
- **Test.** `test_history_replaces_only_a_regular_file` in `tests/system/test_special_paths.py` failed on d6211c7. The script passes.
- **Cost.** One `lstat` for each replaced file.

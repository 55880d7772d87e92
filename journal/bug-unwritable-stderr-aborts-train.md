# `train` aborted if standard error was full

**Found by** a model testing the clients. `train 2>/dev/full` ended with SIGABRT. If standard error was a pipe whose reader had exited, SIGPIPE ended commands and nodes at their first note.

**Cause.** `fmt::print` throws if a write fails.

**Fix.** Every command's notes and errors ignore a failed write, and block SIGPIPE during it. `node` ignores that signal. A broken standard output still ends `score`.

**Test.** `test_file_commands_finish_if_standard_error_fails`, `test_nodes_serve_if_standard_error_fails`.

**Cost.** None.

# `train` aborted if standard error was full

**Found by** a model testing the clients. `train 2>/dev/full` ended with SIGABRT.

**Cause.** `fmt::print` throws if a write fails.

**Fix.** Every command's notes and errors ignore a failed write.

**Test.** `test_file_commands_finish_if_standard_error_is_full`.

**Cost.** None.

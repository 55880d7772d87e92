# `archive` never ended while the stored retention limit was unreadable

Found by a model testing the handling of read errors, whose fix had caused it.

- **How it showed.** After an upgrade from d6211c7, `log/retention` gave I/O errors on two controllers. A run had not exited after 200 s.
- **Cause.** The run waited for the limit, and each empty step that it copied renewed its timeout.
- **Fix.** Until the limit is known, steps after the run's start do not count as progress. It fails after 60 s, and names the file.
- **Test.** `test_run_fails_if_the_stored_limit_stays_unreadable`.
- **Cost.** None.

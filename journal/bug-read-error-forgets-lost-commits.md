# A read error made the controllers forget a stop for lost commits

Found by a model searching the controllers' storage for read errors that count as absence.

- **How it showed.** The controllers started although `log/lost-commit`, the only evidence of the loss, gave `EIO` on each.
- **Cause.** Any failure to read the file counted as its absence.
- **Fix.** The controller exits with the error. A missing or damaged file still counts as absent.
- **Test.** `test_stop_outlasts_read_errors_of_its_files` fails without the fix.
- **Cost.** With a bad sector in that file, a controller starts only after the file is removed. It exists only while the cluster is stopped.
- **Not changed.** An unreadable `witness` or `replacements` still counts as damaged. Other nodes have their content, and refusing to start would turn one bad sector into a lost node.

# A read error made the controllers forget a stop for lost commits

Found by a model searching the controllers' storage for read errors that count as absence.

- **How it showed.** The controllers started although `log/lost-commit`, the only evidence of the loss, gave `EIO` on each.
- **Cause.** Any failure to read the file counted as its absence.
- **Fix.** The controller exits with the error. A missing or damaged file still counts as absent.
- **Test.** `test_stop_outlasts_read_errors_of_its_files` fails without the fix.
- **Cost.** With a bad sector in that file, a controller starts only after the file is removed. It exists only while the cluster is stopped.

## The same mistake elsewhere

Found by a model reading the code. Each test fails without its fix. The last two rows were shown only in unit tests.

| How it showed | Fix | Test |
|---|---|---|
| A node started without its unreadable `witness`, the evidence of lost commits, which its next record overwrites. | It exits with the error. | `test_loss_is_noticed_after_read_errors_of_every_witness_file` |
| A node started without its unreadable `replacements`, and so forgot replaced machines. | It exits with the error. | `test_unreadable_replacements_file_does_not_count_as_absent` |
| After an upgrade, no limit is committed. An unreadable `retention` then lowered the limit to the present size, which `archive` could commit. | The file is read again. Until then, or a committed limit, nothing expires and log reads fail. | `ReadErrorDoesNotLowerTheStoredLimit` |
| `ListFiles` omitted a file whose `stat` failed. That needs a symbolic link, or a file system without `d_type`. | It fails. | `FileWithAStatErrorDoesNotCountAsAbsent` |

**Cost.** With a bad sector in `witness` or `replacements`, a node starts only after the file is removed. With one in `retention`, an upgraded controller's retained log is unbounded until `archive` runs.

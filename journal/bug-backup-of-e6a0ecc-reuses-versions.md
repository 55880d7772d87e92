# A restored backup of e6a0ecc reused versions

Found by a model testing the known issues.

**How it showed.** A stopped cluster of e6a0ecc was backed up, upgraded and trained. With the backup restored, it served without those batches under the same id.

**Cause.** That release wrote no [`log/origin`](bug-restored-directory-reuses-versions.md), so its directories counted neither as originals nor as copies.

**Fix.** It began a log file at each start. In an original, the newest one was modified after its birth; `cp -a`, `rsync -a` and `tar` reverse that order. So a copy is recognized, and needs `confirm-move` or `--accept-lost-commits` like any other.
A controller stores the result in `log/origin` before it appends anything.

| Option | Outcome |
|---|---|
| A new cluster id at every upgrade from such a release | Not built. An archive belongs to one id, so every upgrade would end the running archive. It would also give up, unasked, the commits of a node that reports late. |
| Compare the times of all files | Rejected earlier, since it stops the upgrade of every cluster that was ever moved. |
| Compare the times of the newest log file | Chosen. It marks only a copy that has not run since. |

**Limits.** A copy that does not keep modification times, such as one of plain `cp -r`, equals an original that was never upgraded. So does one that overwrites the original's files.

**Tests.** `test_restored_backup_of_e6a0ecc_reuses_no_version` and `test_directory_of_e6a0ecc_upgrades_without_a_statement`. The tests that extract such a release's clusters now confirm that move.

**Cost.** A cluster that is copied and upgraded in one go needs `confirm-move`.

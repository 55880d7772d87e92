# Snapshots of a deep model made a record too large for etcd

Also `oversize-record-snapshots`. Found by a model testing the admin actions, and by a model reviewing the code.

**How it showed.** With about 4,000 layers, the 58th snapshot stopped all commits.

**Cause.** The record of an admin action holds every snapshot's thresholds, 16 kB each. The limits on the counts were meant to keep it
below the register's 1 MiB, but nothing checked that.

**Fix.** The register takes 1.5 MB, which is within etcd's own limit. A test builds a record with every count and length at its limit, and
requires it to fit. Limiting the snapshots by their bytes was rejected: deep models would have kept fewer than the documented 48 and 16.

**Test.** `AdminStateTest.RecordWithEverythingAtItsLimitFitsTheRegister` fails with the old limit.

**Cost.** None for other models.

**The silent retry.** The coordinator treated the refusal as an unknown outcome, and repeated the write every 10 ms for ever. It now logs the cause and resigns, and logs any other
call that still fails after 10 s. `GivesUpARecordThatTheRegisterRefusesForItsSize` tests that.

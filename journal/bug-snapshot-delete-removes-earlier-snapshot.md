# Deleting one snapshot deleted an earlier one

Found by a model testing the public interfaces.

**How it showed.** Two `snapshot create` commands without training between them printed versions 16 and 36. `snapshot delete 36` removed both.

**Cause.** Snapshots of one state were merged into one entry, and a deletion accepted any version that an entry stood for.

**Fix.** Each printed version has its own entry, and the entries share their files. A deletion must name the entry's own version; otherwise
a repeated `snapshot delete 16` would remove 36.

**Test.** `RestorePointTest.DeletingASnapshotKeepsAnotherOfTheSameParameters` fails without the fix.

**Cost.** Snapshots of an unchanged model now count toward the limit of 16. Entries that `d6211c7` merged stay merged.

# New events that differed only in an unnamed index were skipped

**Found by** a model testing the file commands. Two months of 500 renewals differed only in the times of a pandas index. `train` skipped the second and exited with 0.

**Cause.** Numbers and times in a [column without a name](bug-unnamed-id-column.md) were in no hash. For times, that fix had introduced it.

**Fix.** A part's metadata has a separate hash of such columns. If both files have one and they differ, the file is refused. Row keys are unchanged.

**Test.** `EqualFieldsWithAnotherUnnamedIndexAreRefused`.

**Cost.** A copy with a renumbered index is refused instead of skipped.

**A second case.** If the earlier file's index had a name, the later file was still skipped. It is now refused (`EqualFieldsAreRefusedIfTheIndexHasLostItsName`), as is a copy that lost its ids and gained an index.
If the earlier file had no index at all, the later one is skipped: it has the same bytes as a conversion from JSON Lines.

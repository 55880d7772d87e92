# `import` refused separate comments above an exact header

**Found by** a model testing the clients. `# Target sparsity: 90%` and `# License: open source` were refused above `source,target,weight`.

**Cause.** The order of the comments was checked before the header was read.

**Fix.** That error waits for the first row, and is dropped if the header names both id columns.

**Test.** `HeaderThatNamesTheIdColumnsOverridesProse`.

**Cost.** The error gives the line of the first row instead of the comment's.

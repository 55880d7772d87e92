# `import` ignored header names such as `targetId`, and reversed the network

Found by a model testing the operator's tools.

**How it showed.** Under the header `targetId,sourceId,weight`, every connection pointed backward. The import exited with 0, and a row scored 0.5 instead of 0.69.

**Cause.** The docs say that names count by their start, but the code compared the whole first run of letters, and then assigned unknown names by position.

**Fix.** A capital letter starts a new word, and a column that no name matches exactly takes the name that starts with it or a synonym. Exact names go first, so
a further column `total` is still ignored. A comment such as `# prepared for tomorrow` starts with `pre` and `to` too, so in a comment those prefixes count only if all columns match.

**Test.** `ImporterTest.HeaderNamesSetTheOrderByTheirStart`.

**Cost.** None. A network that was imported under such a header must be imported again.

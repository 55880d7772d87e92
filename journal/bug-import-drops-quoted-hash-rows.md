# `import` dropped rows whose ignored first cell starts with `#`

Found by a model testing `import`.

- **How it showed.** Below `color,source,target,weight`, the row `"#ff0000",22,30,-0.25` was missing from the network, with exit status 0.
- **Cause.** Every line whose first cell starts with `#` or `%` was a comment.
- **Fix.** Below or directly above a header with ignored columns, such a line is refused if it has a row's numbers. A first version missed
  sorted files and rows with an empty last cell (`import-ambiguous-first-column`), and a second one right-aligned tables (`import-drops-aligned-hash-rows`).
- **Test.** `RowThatStartsLikeACommentIsRefused`.
- **Cost.** If the first column is ignored, a row can no longer be commented out.
- **Still open** (`import-drops-hash-rows-with-spaces`). The space-separated row `#1 seller 22 30 -0.25` is a comment, because its
  extra cell shifts the numbers. No fix was tried, and there is no test.

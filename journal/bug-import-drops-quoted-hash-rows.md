# `import` dropped rows whose ignored first cell starts with `#`

Found by a model testing `import`.

- **How it showed.** Below `color,source,target,weight`, the row `"#ff0000",22,30,-0.25` was missing from the network, with exit status 0.
- **Cause.** Every line whose first cell starts with `#` or `%` was a comment.
- **Fix.** Only an ignored first column lets a row start like a comment. In such a file, a comment in any line is refused if it has as many
  numeric cells as a row has ids, at any positions and regardless of quotes. A last comment without a line feed counts as a truncated row.
- **Failed attempts.** Earlier versions parsed the comment as a row, and kept it as a comment on any parse error. They missed sorted files and
  empty last cells (`import-ambiguous-first-column`), right-aligned tables (`import-drops-aligned-hash-rows`), `#1 seller 22 30 -0.25`
  (`import-drops-hash-rows-with-spaces`), and every comment above the header but the last.
- **Tests.** `RowThatStartsLikeACommentIsRefused`, `RowThatStartsLikeACommentIsRefusedWhateverItsOtherCells`.
- **Cost.** If the first column is ignored, a row can no longer be commented out. If spaces are the delimiter too, prose with two numbers is refused.
- **Error values.** A row whose first id is `#SPILL!` or `#NV` was a comment too. The list of such values now has the newer English ones and a few translations.
  Other translations are still comments, which is the expected failure of `test_spreadsheet_error_value_is_no_comment`.

[Declared inputs](declared-inputs.md) later replaced the list of error values.

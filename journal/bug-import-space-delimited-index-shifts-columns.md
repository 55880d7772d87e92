# An unnamed index shifted the columns of a space-separated edge list

Found by a model testing `import`.

- **How it showed.** pandas' `to_csv(sep=" ")` of a frame with an empty last column was imported with the index as the source, with exit status 0.
- **Cause.** A run of spaces is one delimiter, so the header's empty first cell and the rows' empty last cell both vanished, and the counts matched.
- **Fix.** With ignored columns, a row is refused if it lacks the header's leading space. A first version exempted aligned tables, and so missed `to_string()`.
- **Test.** `UnnamedIndexBeforeASpaceIsRefused`.
- **Cost.** A stray space before such a header is refused too, and so is a right-aligned table whose first column is wider than its name.

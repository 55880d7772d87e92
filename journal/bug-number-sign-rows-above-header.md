# Rows above the header were dropped if they started with `#`

**Found by** a model testing the clients. After `sort` by amount, `train` applied 985 of 1,000 rows with ids such as `#1001`, and exited with 0.

**Cause.** The check for rows above the header exempted each line that starts with `#`.

**Fix.** The exemption, which no page documented, is removed. Keeping it unless a later row starts with `#` would still drop rows that start with `#N/A`.

**Test.** `RejectsRowsAboveTheHeaderThatStartWithANumberSign`. The line `# 1,2,3` moved there from the accepted titles.

**Cost.** A comment with a numeric cell and as many cells as the header is refused, like any such title.

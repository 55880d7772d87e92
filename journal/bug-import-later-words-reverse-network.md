# Some headers and comments still reversed an imported network

**Found by** a model testing the clients. `id_target,id_source,weight`, a comment header above `row,col,value`, lists such as `# 1. dst`, and a comment below the header all gave a reversed network and exit code 0.

**Cause.** Only the first word of a header's cell was read. A header without known names replaced a comment's order, and ended the reading of comments. The order of separate comments ignored synonyms, and any earlier mention of the source ended it.

**Fix.** All of these are refused. The header and the comments are compared at the first row, and a list's entries have their own order.

**Test.** `TargetFirstIsRefusedInLaterWordsListsAndBelowTheHeader`. `NumbersInProseAndPartsOfWordsSuggestNoOrder` has the files that the first version refused wrongly.

**Cost.** Prose below a header without known names can now be refused like prose above it.

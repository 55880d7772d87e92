# `import` ignored header names such as `targetId`, and reversed the network

Found by a model testing the operator's tools.

**How it showed.** Under the header `targetId,sourceId,weight`, every connection pointed backward. The import exited with 0, and a row scored 0.5 instead of 0.69.

**Cause.** The docs say that names count by their start, but the code compared the whole first run of letters, and then assigned unknown names by position.

**Fix.** A column that no name matches exactly takes the name that starts with it, or whose first word, up to a capital letter, is a synonym. A name that only starts with a synonym, such as
`tonode`, is refused if it has another column's position.

**A failed attempt.** The first fix let such names set the order too. A model testing it showed that `token,neuron,weight` then reversed a network that had been read correctly
(`import-ordinary-word-reverses-network`).

That refusal at first skipped a header in a comment, which was then read by position, as the next model found (`import-comment-header-ignored`). A comment whose
names suggest the columns is now refused in the same way.

**Tests.** `ImporterTest.HeaderNamesSetTheOrderByTheirStart` and `AmbiguousHeaderNamesAreRefused`.

**Cost.** A few ordinary headers must be renamed. A network that was imported under such a header must be imported again.

## Comments

A model testing the clients found that `# exported from weights.pt` reversed a network, because two recognized words made a comment a header, and that
`# tonode fromnode value` and `# dst i w` were still read by position (`import-prose-comment-reverses-network`, `import-space-comment-header-ignored`). The first
came from the prefix match above. Now a comment sets the order only if it names both id columns, and is refused if it only suggests that the target is first.
The cost is a refusal of rare prose, such as `# Total 3 edges, pretrained, float32`. The header tests of `importer_test.cc` have the cases.

That change took any text before `: ` for a label, so `# target: int, source: int, weight: float` was read by position, and `# post-training, pre-release, v3`
still reversed a network. A model testing the clients found both. Now a label names no id column, and a comment changes the order only if it names the value too.
Both examples are refused.

The next model found seven comments that named the target first and were read by position, such as `# Exported from PyTorch: target, source, weight`, and three
that `--transpose` overrode (`import-comment-label-reverses-network`, `import-transpose-ignores-comment-header`). Each rule for labels had left another gap.
Now one rule covers whatever is not a header: a comment is refused if any word for the second column precedes a word for the first.
`ImporterTest.CommentThatContradictsTheColumnOrderIsRefused` has the cases. The cost is a refusal of more prose: `# weights: float32, target: fraud, source: prod`
moved from the accepted examples to that test.

The same model then reversed a network with `# post-training pre-quantization weights`, and overrode a header with a later comment. Now a comment that changes the order may have no
word but those of column names, and two comments with different orders are refused. `ProseWithTheWordsOfAHeaderDoesNotSetTheOrder` shows both.

A model testing the clients then found needless refusals, such as `# Layer 1 to 2: source, target, weight`. A label before exactly the expected columns is now accepted, which
`LabelDoesNotContradictAnExactListOfTheColumns` shows. Prose such as `# Pruned to 10% from checkpoint 7` is still refused on purpose, because `to` and `from` are column names too.
The error now advises deleting the comment first.

A later model showed that `# 1. target` above `# 2. source`, and `# Format: <postsyn> <presyn> <weight>`, were still read by position, as in d6211c7.
Both are refused now (`ImporterTest.CommentsThatMentionTheTargetFirstAreRefused`). Across comments only the columns' own names count, since prose has "to" and "from".

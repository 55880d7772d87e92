# Joined column names reversed an imported network

**Found by** a model testing the clients. `iddst,idsrc,weight` and `# idtarget,idsource,weight` were read with the source first. The bias header `hidden_level,unit,bias` was refused.

**Cause.** Synonyms matched only at the start of a word, while `id` matched anywhere.

**Fix.** Two words are refused if they are equal except that the first has a name of the target where the second has one of the source. That needs no word boundary and no new synonym. `id` matches only at the start again.
Names that match no synonym, such as `receiver,sender`, are still read by position, as documented.

**Test.** `JoinedNamesWithTheTargetFirstAreRefused`.

**Cost.** Prose with such a pair is refused, unless a header names both columns.

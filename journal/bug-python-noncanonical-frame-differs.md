# A frame had other categories than its file without canonical categories

**Found by** a model testing the clients. A row scored 0.663 from the file of `to_csv`, and 0.069 from the frame.

**Cause.** The client sent `true` and `2` where the file has `True` and `2.0`, and such a model keeps the spelling.

**Fix.** A frame with a category whose two spellings differ is refused. Sending the file's spelling would change the scores of stored models that the client trained.

**Test.** `test_ambiguous_spellings_are_refused_without_canonical_categories`.

**Cost.** For such a model, programs must convert boolean, integral float and float32 categories of a frame to strings or integers. Dicts are unchanged.

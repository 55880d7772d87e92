# A short file with a few corrected labels was sometimes learned twice

Found by a model testing the fixes of `train`.

**How it showed.** With 4 of 60 labels inverted, 3 of 200 files were applied again with exit code 0.

**Cause.** From 32 rows on, a part with the same first row but another hash counted as unrelated unless an anchor matched, and each of its few anchors can contain an edit.

**Fix.** A part's metadata has the hash of its rows without their labels. A file that has the same first row and that hash is an edited copy. Refusing every file with the same first two
rows was rejected: independent files of few distinct rows often have them.

That missed edits of fields. [Row keys](file-producer-ids.md#row-keys) find the unchanged rows, as `test_a_copy_with_several_corrected_fields_is_learned_once` shows.

**Test.** `test_a_copy_with_corrected_labels_in_every_window_is_refused` fails without the fix. `PartIdAndMetadataAreStable` has the new field; no release stored the shorter metadata.

**Cost.** 8 more bytes per part, and one more pass over a part's rows when it is sent or compared. The time was not measured.

# `fields add` accepted the name of the label

**Found by** a model that tested added fields. `train` and `ingest` then refused that label for good.

**Cause.** The cluster did not know the name, and a field cannot be removed.

**Fix.** Files declare their label column, as they do the weight column, and `fields add` refuses it. The cluster cannot know it before the first file, or for a stream, so `train`, `evaluate` and `ingest` also ignore such a field.

**Cost.** One more name in each batch of a file.

**Tests.** `test_name_of_the_label_is_refused`, `test_train_ignores_an_added_field_with_the_name_of_its_label`, `test_added_field_with_the_name_of_the_label_is_ignored`, `test_a_running_process_learns_an_added_field`.

**A bug of the fix,** found by a model that read it. A row's hash has the index of each added field, and ignoring the label's field shifted the later ones. After the label was renamed, learned rows were refused as changed.
The ignored field now keeps its index (`test_label_with_the_name_of_an_added_field_may_be_renamed`).

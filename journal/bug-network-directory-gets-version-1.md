# A hand-written network directory silently gets version 1 encodings

A model testing the documented caveats found it.

- **How it showed.** With `[features]` and no `[defaults]`, the ids `1002.0` and `1002` were different categories, with no note.
- **Cause.** A directory without `defaults.version` has version 1, because the first release's exports lack the key.
- **Fix.** Those exports have `[contents]`. A directory with `[features]` and neither is refused, with both choices in the message. Taking the latest
  version instead would change the categories of an old export whose `[contents]` was deleted, as the docs ask after an edit. `--model` for a stored
  cluster or history of version 1 still accepts the directory. A directory without `[features]` has no categories, and is read as before.
- **Test.** `test_features_need_a_version_of_the_defaults` in `tests/system/test_written_directories.py` failed on d6211c7. The script passes.
- **Cost.** Such a directory needs two more lines.

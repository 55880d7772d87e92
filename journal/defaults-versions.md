# Changing a default without changing stored models

A cluster keeps a copy of the user's model file, and a recorded history keeps the same text. Both state only the keys
that the user set, while the fingerprint covers every setting. So the first changed default, canonical categories,
would have made every stored data directory refuse to open.

| Option | Verdict |
|---|---|
| Write each new key into the copy | Needs TOML editing inside the user's tables, or loses the comments, and each later setting repeats the work |
| Put a version into the cluster file | Histories and exports do not contain that file |
| Try old and new defaults until the fingerprint matches | A node with an empty disk has no fingerprint to match |
| One top-level key, `defaults_version`, prepended to the copy | Built first. A `[features]` table added at the top of an imported `model.toml` then contained the key, and the file was refused |
| A table, `[defaults]`, appended to the copy | Chosen. It is valid beside any other table, keeps the user's line numbers, and travels wherever the text does |

The key is no part of the fingerprint; the settings that it selects are. A new setting enters the fingerprint only when
it differs from version 1's behaviour, so old fingerprints stay.

Two cases are easy to miss. `up --model FILE` on an existing cluster and `verify --model FILE` compare the user's
unpinned file with a stored fingerprint, so they read the file with the stored version. And a network directory without
the key has version 1 even when it is new: an old export whose `[contents]` and `digest` were deleted for an edit cannot
be told from a hand-written directory, and its weights were trained with the old encoding.

# A damaged `model.toml` gave wrong scores as "Reproduced"

Found by a model testing the admin actions and the archive.

**How it showed.** One flipped bit in a snapshot's `model.toml` changed a field's weight from 1.5 to 3.5. `archive --check` passed, and
`score --at-version` printed 0.035 for a row that had scored 0.079.

**Cause.** The digest covers parameters, and archived batches are already encoded, so nothing checked `[features]`.

**Fix.** Two checks, because old snapshots have no checksum.

- An export has `contents.settings_checksum` (network directory format 2). It hashes the parsed settings, so comments and line endings may change.
  After a deliberate edit the user deletes the key, as the error says.
- An archive compares each snapshot's fixed settings with the model in its manifest, which is a checksummed block. Archive format 2 has that model for
  every cluster, and a run adds it to a manifest of format 1. Rates, thresholds and the output bias are covered by the digest.

A first version also put the checksum into the output of `import`. Two tests showed that completing that file by hand is its normal use, so only exports have it.

A hand-written snapshot without `defaults.version` is read as version 1, like a cluster's copy. Refusing it, as `up` does, broke old archives (`old-archive-snapshot-refused`).

**Not covered.** An export of an earlier release, and an archive of format 1 from an imported network that is never extended: neither has a second copy to compare with.

**Tests.** `NoFlippedBitOfTheModelFileChangesASetting` tries every bit. `test_archive_safety.py` damages new and stored snapshots, and follows the documented edit.

**Cost.** A script that edits an export must also delete one key. Loading a snapshot parses the manifest's model.

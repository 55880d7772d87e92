# `--accept-lost-commits ""` served a restored copy under the old id

Found by a model testing the operator's tools.

- **How it showed.** A restore script passed an empty variable. `up` exited with 0, and the version went from 43 to 3 under the same cluster id.
- **Cause.** An empty id stood for an absent option.
- **Fix.** `up` and `node` refuse an empty id.
- **Test.** `test_acceptance_with_an_empty_id_is_refused`.
- **Cost.** None.

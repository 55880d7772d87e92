# A refusal listed rows with a recomputed field as new

Found by a model testing the [sampled row keys](bug-changed-fields-train-twice.md).

- **How it showed.** A field changed in half of the rows that two windows shared. Following the refusal's advice applied 7,486 rows for 6,000 events.
- **Cause.** The unchanged rows refused the file first, so the sampled keys were never compared.
- **Fix.** They are compared first, and that refusal lists no lines. If under about a quarter of the rows changed, the list can still have them, as the docs say.
- **Test.** `test_a_refusal_lists_no_rows_with_a_recomputed_field_as_new`.
- **Cost.** The user must compare such files.

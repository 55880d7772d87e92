# Neither encoding suited the versions 2.0 to 2.9

- **Found by** two models that tested drafts.
- **Symptom.** As a number, a later 2.10 scored like 2.1. As a verbatim field, which a name such as `three_ds_version` caused, the Python float 1.0 was sent as 1 and scored 0.028 instead of 0.333.
- **Cause.** A version needs its trailing zero after another digit, but not in `.0`, which JSON libraries drop. Verbatim fields keep both, and all others neither.
- **Fix.** Fields under `features.versions` are canonical except for that zero. `draft` lists its version columns there, and now also a complete series from .0 to .9 without a carry.
  Repairing only the Python client was rejected, since JavaScript and Go write the same number.
- **Tests.** `test_version_after_a_series_from_minor_0_is_not_scored_as_an_old_one`. `test_name_tells_a_version_from_tenths` had required that 2.0 to 2.9 stay numeric under another name; it now uses 2.0 to 2.5.
  A tester showed that the first version also ended `train`'s check of `None` in such a field (`test_version_field_does_not_merge_none_with_a_missing_value`).
- **Cost.** A quantity that takes exactly those ten values becomes a category, with a warning.

## What no encoding can do

A file with 1.0 to 1.5 under a neutral name may hold a multiplier or a version. A later `1.10` must score like 1.1 in the first case, and differently in the second, although the file and the request are the same.
Only a refusal is right in both. A plain categorical field gives it, but then scores the multiplier 1.6 as unseen, and refuses every client of the version 1.10 for good.
`test_version_after_a_short_series_from_minor_0_is_not_scored_as_an_old_one` shows what remains.

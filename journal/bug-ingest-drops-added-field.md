# `ingest` dropped a just added field

Found by a model reading the code of `ingest`.

- **How it showed.** Messages that were sent within a second of `fields add` were learned without the field.
- **Cause.** The fields were read once a second, and unknown keys are left out.
- **Fix.** Each step is sent only after a query that follows its reads has confirmed the fields. After an addition, the unsent rows are read again. A query for each unknown key was rejected, since nearly every message has one.
- **Cost.** COST
- **Test.** `test_no_message_after_the_addition_loses_the_field` in `tests/system/ingest/test_ingest_fields.py`.

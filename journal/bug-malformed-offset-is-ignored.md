# An offset such as +5:30 was ignored

Found by a model testing the clients.

- **How it showed.** Under a `time_zone`, `2024-07-01T06:45:00+5:30` scored 0.002, and the same instant with `+05:30` scored 0.18. So did `-5`, `-05:00:00`, and a plus sign that URL decoding had turned into a space.
- **Cause.** `ParseIsoTime` checked only which characters follow the minutes, and took an offset that it could not parse for a local time.
- **Fix.** Those spellings are converted, and a field with a `time_zone` refuses any other suffix. An offset before a `Z` counts.
- **A regression.** The first fix refused other suffixes in every model, so that `ingest`, which does not know the zone, could make them dead letters. A second model found that this refused Go's `10:15:00 -0300 -03` after an upgrade,
  which older models had rightly read as written. That spelling is now converted too, and models without a zone accept what they did.
- **Tests.** `UnusualSpellingsOfAnOffsetAreApplied` and `MalformedOffsetIsRefusedOnlyWithATimeZone`. Both testers' scripts pass.
- **Cost.** Only the gateway refuses a malformed offset, so `train` and `ingest` stop at that row's batch.

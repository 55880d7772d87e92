# An offset such as +5:30 was ignored

Found by a model testing the clients.

- **How it showed.** Under a `time_zone`, `2024-07-01T06:45:00+5:30` scored 0.002, and the same instant with `+05:30` scored 0.18. So did `-5`, `-05:00:00`, and a plus sign that URL decoding had turned into a space.
- **Cause.** `ParseIsoTime` checked only which characters follow the minutes, and took an offset that it could not parse for a local time.
- **Fix.** Those spellings are converted, and any other suffix is refused. An offset before a `Z` counts.
- **Rejected.** Refusing all of them would stop the clients of older models, which read every time as written and so were right. Refusing them only under a `time_zone` would let `ingest` send a row that the gateway rejects, since it does not know the zone.
- **Test.** `TimeZoneTest.OffsetIsAppliedOrTheTimeIsRefused`, which failed before. In the tester's script, all six spellings now score 0.18.
- **Cost.** A suffix that is no offset, such as `+25:00`, is refused by older models too.

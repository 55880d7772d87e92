# Two spellings of one instant got different scores

A known limit, which a model reproduced.

- **How it showed.** A model learned fraud at 02:00 from times with `+09:00`. The same payment in UTC, or as a Unix time, got a far lower score.
- **Cause.** The hour was read as written, and a Unix time in UTC.
- **Fix.** A timestamp may have a `time_zone`, which `draft` takes from the file's offsets. Models without the key keep their encoding and fingerprint.
- **Tests.** `tests/model/time_zone_test.cc`, `DraftSettingsTest.TimeZoneFollowsTheOffsetsOfTheFile` and `test_spellings_of_one_instant_get_one_score`.

| Option | Result |
|---|---|
| Refuse other offsets | Rejected: the first day of summer time would be an outage |
| Convert everything to UTC | Rejected: a local pattern would move by an hour twice a year, and payments from several countries would lose their local hour |
| Zones of the IANA database | Rejected: gateways and replays of an archive would depend on each host's version of it |
| An offset, three built-in rules for daylight saving, and `local_offsets` | Chosen |

A file from one season shows no rule. Its zone then reads an offset that differs by one hour as written, so local times keep their hour after the change. UTC spellings are an hour off in that season,
until the user adds the rule to the model file. A file without offsets shows no zone at all.

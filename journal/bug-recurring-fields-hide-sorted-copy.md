# An older file's recurring rows hid a sorted copy

**Found by** a model testing the clients. January and February shared the fields of 30% of their rows. A sorted copy of February with another export date was learned again, in 3 of 6 seeds.

**Cause.** A tag names only the oldest part with a key, so February got 70% of the matches, and the rule asks for 75%.

**Fix.** The required count shrinks by the share of the remaining rows that have other tags. All matches together must still reach the full count.

**Failed attempt.** Counting the tags of the file's own parts too made the search after a run report a concurrent one, because by then every row has a tag.

**Test.** `RecurringFieldsOfAnOlderFileDoNotHideACopyWithOtherIds`.

**Cost.** A new file can now be refused if several earlier files together have the required share of its fields.

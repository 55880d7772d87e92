# Ids of another column matched learned ones

**Found by** a model testing the file commands. After a change of `--id-column`, new events whose numbers equalled old ids were refused as changed. The advice, `--assume corrected`, skipped them.

**Cause.** The search for ids ignored the column from which a key came.

**Fix.** The query names its column. A key of another column matches only if its values are equal and include a time, as after a renamed column. All other rows are judged by the horizon.

**Cost.** Without a time column, an overlap after such a rename needs a statement.

**Test.** `EqualIdOfAnotherColumnIsAnotherEventUnlessTheTimedRowIsEqual`.

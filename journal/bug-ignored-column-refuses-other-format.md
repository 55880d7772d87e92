# A duration or an infinity in an ignored column refused the same table

**Found by** a model testing the fixes of the file commands. pandas writes them to JSON as milliseconds and as null.

**Cause.** Those spellings had no common form. **Fix.** They have one now.

**Test.** `TrainIdentityTest.DurationsAndInfinitiesInOtherColumnsAreTheSameInJsonLines` fails without the fix.

**Limit.** Other spellings, such as float32 values near 1e9, may still be refused. Nothing is applied then.

# A short trained file inside a long one was learned twice

**Found by** a model testing the fixes of the file commands. Files of 8 to 70 rows were found only by chance.

**Cause.** The search queried one window of up to 64.

**Fix.** It queries every window of up to 100,000 new rows. Beyond that the interval grows, and [row keys](file-producer-ids.md#row-keys) find the file.

**Test.** `TrainIdentityTest.ShortFileInsideALongOneIsRefused` fails without the fix.

**Cost.** [file-producer-ids.md](file-producer-ids.md#overlaps) has the times.

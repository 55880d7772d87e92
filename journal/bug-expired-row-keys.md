# An extract is learned twice after its row keys have expired (open)

**Found by** a model reviewing the [row keys](file-producer-ids.md#row-keys) of `train`. Ten rows from the middle of an old file match none of its anchors.

**Cause.** The cluster keeps the keys of about the last 5 million rows.

**Why no fix exists in bounded space.** To refuse every earlier row, and at most a share p of new ones, any structure needs log2(1/p) bits for each earlier row, because it must differ for nearly
all sets of rows. One false match refuses a whole file, so files of a million rows need p below 10^-8, or 27 bits. At the base load of 40,000 rows a second, that is 12 GB a day on each
controller, without end. Refusing every row that might have expired would refuse every file after the first 5 million rows.

**Test.** `KnownIssueExtractIsLearnedTwiceAfterItsRowKeysExpire` is an expected failure.

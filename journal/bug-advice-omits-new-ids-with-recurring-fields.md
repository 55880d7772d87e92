# The advice omitted rows with new ids and recurring fields

**Found by** a model testing the clients. Other rows replaced the appended part of a file. The 20 of them whose fields an earlier row had were called repeats, and so were never learned.

**Cause.** If no row key showed a repeat, every row in the estimated overlap whose fields were known counted as one.

**Fix.** If the part has all its keys, only they decide that a row is a repeat. The other rows of the estimate are new or uncertain, and the advice lists both.

**Test.** `NewIdsWithRecurringFieldsAreNotCalledRepeats`.

# The advice omitted new ids next to an overlap

**Found by** a model testing the clients, as a lead. Two rows with new ids had the fields and labels of the rows that preceded an overlap in the earlier file. The refusal called them repeats, so following it lost them.

**Cause.** A run of equal fields made all its rows certain repeats, whatever their ids.

**Fix.** If ids confirm some repeats, rows that they do not confirm are listed as uncertain.

**Failed attempt.** An exception for 8 consecutive rows lost 337 of 380 recurring payments with new ids.

**Tests.** `NewIdsThatExtendARunOfEqualFieldsAreNotCalledRepeats` and `ManyNewIdsWithRecurringFieldsAreNotCalledRepeats`.

**Cost.** The user must compare those lines. Without any matching id, such rows are [listed as unclassified](bug-recurring-payments-called-repeats.md).

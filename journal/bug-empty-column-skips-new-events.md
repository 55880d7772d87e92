# One value in an empty column made `train` skip new events

**Found by** a model testing the fixes of the file commands. 200 events with new ids were skipped.

**Cause.** Other columns were compared only if the same ones had values.

**Fix.** Any difference is refused. A re-export with an added column therefore needs its other columns removed.

**Test.** `TrainIdentityTest.OtherIdsAreRefusedDespiteAColumnThatWasEmpty` fails without the fix.

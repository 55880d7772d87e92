# An overlap's advice left new rows out

**Found by** a model testing the fixes of the file commands. 500 new rows before an earlier day's rows were called repeats.

**Cause.** A match was extended to the start of the earlier file and the end of its part, without evidence.

**Fix.** It extends only to the ends of the part. Each anchor records the distance to its neighbours. If a neighbour should
have matched and has not, the lines in between are reported as uncertain.

**Test.** `TrainIdentityTest.NewRowsNextToAnOverlapAreNotCalledRepeats` fails without the fix.

New rows between two anchors were still called repeats. The lines now come from [row keys](file-producer-ids.md#row-keys), and from anchors only once those have expired.

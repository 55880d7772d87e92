# A command of many files was refused because of its own expired ids

**Found by** a model testing the file commands: 1,600 part files with 3.2 million rows stopped near their end. The extended property test found it too.

**Cause.** Each file leaves a summary when its ids expire. Beyond 256, the oldest were merged, so those of the running command joined one of an earlier run. The result belonged to no run, and so counted as a rival.

**Fix.** Adjacent summaries of one run are merged first. Controllers of different releases may merge differently; any merge can only cause a refusal.

**Cost.** Such a summary no longer names its file. If that file grows, its own expired rows count toward the horizon.

**Test.** `CommandOfManyFilesIsNotRefusedByItsOwnExpiredIds`.

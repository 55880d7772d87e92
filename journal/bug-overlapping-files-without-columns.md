# `train a.csv b.csv` learned their shared rows twice

**Found by** a model testing the documented limits. Without columns, 3,000 events gave 4,000 applied rows and exit code 0. Two separate commands were refused.

**Cause.** Without a time column, the files of a command were compared only by their prefixes, since equal rows may be different events. That doubt was resolved toward learning.

**Fix.** Any row with the label and fields of a row in an earlier file needs `--assume disjoint-files`, or an id column. The comparison of prefixes is gone.
Comparing whole lines would refuse less, but misses another format, and a column of row numbers.

**Cost.** Part files with few distinct rows need that statement. Each row of such a command takes 16 more bytes, and an entry in a hash set.

**Test.** `FilesWithoutColumnsAreRefusedIfTheyShareARow`.

# A lower `--retain-mb` did not free a full disk

A model testing the operator's tools suspected it. Both cases were shown on real processes, with a padded retained file in place of a long run.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A controller whose disk was full did not rejoin after the limit was lowered. | It applied the limit only in a trim, which needs writes. | After a failed write, it lets its applied batch table catch up in memory, applies that limit, and then exits. | `test_lower_retention_limit_frees_a_full_disk` |
| With 2 MB free on every controller, the log went on growing. A lower limit needs a commit, which full disks prevent. | The space check ignored the retained files, and expected a trim to free space. | If the limit cannot fit the disk, batches are refused below 43 MB of free space, and only admin actions commit below 18 MB. | `test_retained_log_leaves_space_to_lower_its_limit` |

Deleting retained files to make space was rejected, because no archive may have them yet.

**Cost.** A controller that retains its log exits up to 10 s later after a failed write. Heartbeats have a new space level, within protocol version 3.
A cluster whose limit cannot fit stops 18 MB earlier. If other files fill a majority of the disks, an operator must still free space.

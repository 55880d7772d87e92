# `archive` made no progress in two network partitions, and refused a new volume

Found by a model testing the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With its first gateway cut off from the cluster, it copied nothing, although the second `--url` worked. | That gateway's status is a 200 without a version, so the client did not fail over. | Such a status switches to the next gateway. | `test_archive_leaves_a_gateway_that_is_cut_off` |
| If the gateway could not reach one controller, the first run set no limit and did not end. | It needed the stored limit of every controller that was up. | A majority of those suffices. | `test_first_archive_run_ends_if_one_controller_is_unreachable` |
| It refused a directory with only `lost+found`. | That entry counted as content. | It is ignored, as in the other commands. | `test_the_root_of_a_new_volume_becomes_an_archive` |

**Cost.** If an earlier release stored a higher limit only on the unreachable controller, the first run lowers it, as it does for a controller that is down.

# `train` refused a day's channel files as grouped by label

**Found by** a model testing the guards. One of two timed files of the same day had no fraud. `--assume complete` got the same refusal, and the advised `--keep-order` would have sent 8,000 good rows as one run.

**Cause.** The check read the files' concatenation, although their batches are merged by time.

**Fix.** A group of the more common label passes if the order of the batches has no group. Whole batches of the rarer label remain runs, so that is still refused. `--assume complete` lifts the check for rows in time order.

**Cost.** One more pass over the labels, only where the concatenation has a group.

**Test.** `ChannelWithoutFraudPassesButAFileOfFraudsDoesNot` and `GroupsOfOneLabelAreJudgedAfterTheSort`.

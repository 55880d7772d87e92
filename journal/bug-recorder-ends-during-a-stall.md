# The independent checker reported rows that no client had acknowledged

Found by one run of `test_planted_violations.py` on overloaded cores: after a restart, `applied_rows` was 62 instead of 51, and the digest and scores differed.

**Cause.** The recorder abandons batches when its load ends, and took two equal reads of `applied_rows` as proof that none was still waiting. Scores stay fresh for 2 s without commits, so both reads could fall into a stall, and those batches were applied after its last read.
Pausing every etcd member at the end of the load reproduced that on 622ba7d2, in one of six runs. The unacknowledged batches there had all been abandoned or refused, and the abandoned ones account for about the extra rows. The first run's files were not kept.

**Fix.** Each round of the final reads first waits for three further commits.

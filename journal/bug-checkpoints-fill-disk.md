# While one domain is down, checkpoints fill the other's disks for good

Models testing disk faults and reviewing the code each found it.

- **How it showed.** The survivor wrote a checkpoint every 1.2 s and deleted none. Once its disk was full, no checkpoint completed again, also after the outage.
- **Cause.** A checkpoint that lacked a domain was replaced at once, and servers kept every file after the newest complete one.
- **Fix.** The coordinator names no new target while the running servers span too few domains. For any other cause, such as a full disk in the other domain, it tells the servers
  that all targets but the last two are abandoned. That needs no successful write, so a full disk frees itself. Servers cannot decide this alone: a record that names
  an older target as complete may still be in flight, so the coordinator names that one too.
- **Tests.** The three `LongFaultsTest.Disk*` cases in `tests/simulation/long_faults_test.cc`, on disks with a capacity, failed before the fix. Both scripts pass.
- **Cost.** Two more fields in each desired state.
- **Not changed.** While no checkpoint completes, controllers keep the whole log since the fallback, because a recovery needs it.

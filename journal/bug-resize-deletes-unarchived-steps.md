# A resize deleted steps that no archive had

**Found by** a tester (a model), which changed the partitions between two runs of `neurocut archive`.

**Symptom.** `up` succeeded without a word, and no archive could reproduce the scores served since the last run. The new layout also retained nothing, because exports omitted the limit.

**Cause.** A change of the partitions deletes the controllers' directories, whatever they retain.

**Fix.** While the limit is not 0, the resize needs `--archive DIR`. It extends that archive while the old layout runs without clients, so the archive gets every served version. Exports keep the limit.

| Rejected option | Reason |
|---|---|
| Keep the old log for a later `archive` | That command reaches the log through running controllers, and the old ones no longer exist. |
| Allow the resize if the archive is current | The cluster does not know its archives. Versions also advance between a run and `down`. |
| Refuse, and advise `--retain-mb 0` | Steps between that run and `down` would still be lost. It remains the way to give an archive up. |

**Cost.** A script that resizes a cluster with retention needs the option. A cluster that starts from an export retains as much log as the exported one.

**Test.** `test_resize_completes_the_archive_and_keeps_the_retention`.

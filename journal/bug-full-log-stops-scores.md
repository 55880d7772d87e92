# Scores stopped when one of two failure domains stayed down

Found by a model testing the known issues.

- **How it showed.** No checkpoint completed, so the log grew. Batches got 429 at 70% of its space, and every score got 503 at 85%.
- **Cause.** A score needs a commit from the last 2 s, and each empty step added a record that could not be trimmed, because older steps before it were still needed.
- **Fix.** Empty steps of a full log form an idle run (`Record.first_idle_version`). The newest record stands for all versions of the run, in recovery, log repair, the applied batch table and archives.
  Controllers drop the superseded records from memory, and delete the small files that hold nothing else. The same keeps scores going when an archive's retention limit fills the disk.
- **Tests.** `IdleRunTest.*`, `test_scores_are_served_while_one_of_two_zones_stays_down`, `IdleRecordSuppliesTheVersionsThatItSupersedes` and `IdleRecordIsCopiedForTheVersionsThatItSupersedes`.
  Four tests asserted that commits stop. They now assert that the disk or memory stops growing while commits go on.
- **Cost.** While the log is full, each controller creates and deletes a file every 1.6 s. An admin action, and every sixteenth election, starts a new run and leaves up to 16 records. It needs cluster version 5.

## Options

| Option | Outcome |
|---|---|
| Complete checkpoints in the remaining domain, on two of its hosts | Rejected. The absent domain's old checkpoint plus the log is a full copy. After a trim, the loss of one domain's disks would lose acknowledged training. |
| Put the second copy on the controllers | Rejected. They have no space for the whole model, and with two zones most of them are in the remaining one. |
| Renew the age of the last version without a commit | Rejected. The promise and its checkers count the age from the commit. |
| Fewer or smaller empty records | Rejected. That only postpones the outage, by a factor of about 5. |
| Supersede empty records | **Chosen.** |

Batches still get 429 at 70%. Every acknowledged step must be in two domains, as a checkpoint or in the log, so bounded controller disks cannot accept steps for ever.

## Details that mattered

- A controller that skips records must end with the same applied batch table. So an idle record archives no producers, and a run ends before its lineage would drop one of its epochs.
- The first real run filled a disk with 300 kB free, because etcd's database grows by about 70 kB in a cluster's first 20 s, and commits no longer stop. The log now leaves 128 KiB of the free space alone.
- Checkpoints that complete after the domain's return have versions inside the run. The superseding record has their parameters, so recovery starts from it.

## A regression: etcd's log

A model that tested this fix found that commits which go on also fill etcd's write-ahead log, by 64 MB in 4 hours. A retained log left only 43 MB free on a disk of any size, so etcd's next
[preallocation](bug-etcd-preallocation-fills-disk.md) took the rest, and all controllers exited at once. Before, they had stayed up without commits.

Batches are now refused while 150 MB are still free, if the retained log has 350 MB or more (`RetainedLogThatOutgrowsItsDiskLeavesRoomForEtcd`). A fixed reserve of 130 MB was rejected, because a smaller disk could then never train.
So disks of under 600 MB keep this problem, as do those that other files fill (`test_controllers_with_10_mb_free_outlast_the_rotation_of_etcds_log`).

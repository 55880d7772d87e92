# An attack on one key got its partition refused

**The exemption of attacks on one key [was later deleted](bug-backlog-of-one-issuer.md), with its tests.**

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** With partitions keyed by terminal, a wave of 20% is over 60% of one partition. Its queue consumer exited, and `ingest` stopped that partition in a busy topic or after a pause.
  It also stopped a busy partition without any fraud. A backlog in one partition was learned instead: 47 false declines became 3,709.
- **Cause.** The cluster judged each batch by its labels alone. `ingest` judged the batches of one step together, but ordered one second's rows by partition.
- **Fix.** [Frauds that share a value of a key field are exempt, and partitions take turns](attacks-on-one-key.md). That entry has the costs.
- **Tests.** `test_ingest_guards.py`, `test_queue_consumers_learn_an_attack_on_one_key`, `test_attack_on_one_terminal_passes_at_any_share_but_a_backlog_of_one_channel_does_not` and `KeyFieldTrackerTest`.

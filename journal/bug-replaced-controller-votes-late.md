# A replaced controller voted late

Found by two models, one testing the operator's tools and one rotating keys.

- **How it showed.** A controller on a new host that started within a second of the cluster file's copy voted after 14 to 22 s, in seven of eight runs of ac0de591. Nothing was lost.
- **Cause.** Nodes reload that file once a second. The new controller dials the voters at once, and one of them added its learner with the old machine's address. The learner got no message until its own timeout replaced it.
- **Fix.** A controller that waits for admission reports the address of its next member, and the voter uses that. A report of 622ba7d2 has none, so the cluster file still counts then.
- **Options not taken.** Correcting the learner's address later: in etcd 3.4.23 an update replaces all raft attributes of a member, among them the flag that makes it a learner. Reloading more often only narrows the race.
- **Measured,** one run each on a busy machine. Before, the first replacement took 22 s. After, a start and six replacements took 18 s together.
- **Test.** `EtcdConsensusTest.AdmitsAMovedControllerBeforeTheVotersKnowItsAddress`, in which the voters never learn the address. It replaces a manual test that depended on the race.
- **Cost.** None known.

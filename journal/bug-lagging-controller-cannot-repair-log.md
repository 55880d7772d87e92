# A controller that had missed 17 elections could not repair the others' logs

Found by a model testing the operator's runbooks, as a regression of [the comparison of histories](bug-many-elections-hide-a-branch.md).

- **How it showed.** The lagging controller had the only good copy of its head record. The others ignored it, and no step committed.
- **Cause.** Their applied batch tables stopped before the damaged record, so no full lineage had its epoch. Apart from that, only the record itself and the head were searched.
- **Fix.** `FindEpochStartInLog` uses the lineage of the first record at or after the version.
- **Test.** `HistoryGuardTest.ComparesAHeadThatTheLaterLogLacksByItsNextRecord`.
- **Cost.** None.

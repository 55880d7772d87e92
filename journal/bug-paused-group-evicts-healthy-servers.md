# A paused group got healthy servers of other groups removed

Found by a model testing the documented limits.

- **How it showed.** All three servers of one group were paused for 3 s. Up to six of the nine others left the view for "a broken link".
- **Causes.** The view policy must cover every partition, so it kept a paused server and dropped those that had found it unreachable. That was 55 of the 56 wrong removals in 60 simulated pauses.
  In the other, the paused server resumed and answered the coordinator first, so the reports from its pause looked like a broken link.
- **Fix.** The policy drops no server for a link while all chosen servers of some group are late or have just returned. No step could commit then anyway. The stall detector ignores a report if one end
  has just ended a silence, for as long as that lasted, up to the link timeout. A report is repeated if its link is really broken.
- **Tests.** `StalledAttemptTest.PausedGroupCostsTheOtherGroupsNoServer` had no removal in those 60 seeds afterwards. The former expected failure on real processes is a manual test.
  `StallDetectorTest.ReportsFromAGroupsPauseShowNoBrokenLinkOnceItResumes` has the second cause.
- **Cost.** After a whole group returns, a broken link is found up to 0.6 s later.

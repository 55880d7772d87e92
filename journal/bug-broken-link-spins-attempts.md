# A broken link made the coordinator repeat attempts without delay

Found by a model testing long faults.

- **How it showed.** With one replica and a cut between two servers, the coordinator logged 760 to 1,500 lines a second. A dead node also cost each peer a line a second.
- **Cause.** A server reports a link at once if it has long been silent, so each new attempt failed within a round trip. A link that is reset had a second loop: its server was removed, and returned for the next attempt.
  Every failed dial was logged.
- **Fix.** After eight failures in a row, attempts start 25 ms further apart each time, up to a second. The delay counts from an attempt's start, so slow failures get none. Repetitions and failed dials are logged at powers of two.
- **Rejected on paper.** Making the stall detector wait before it believes an old silence would miss the second loop.
- **Failed attempt.** The delay first also followed a recovery. The refusal of a batch that crashes its servers then came after its request had timed out, so the client never saw it.
- **Tests.** `StalledAttemptTest.BrokenLinkWithoutReplicasRepeatsFewAttempts` counted 4,700 attempts in a minute of reset links, and 26,000 lines with dropped packets. The former expected failure on real processes is a manual test,
  since it takes a minute. `DeadPeerTest.IsLoggedLessAndLessOften` has the dials.
- **Cost.** Training resumes up to a second later after such a cut. A link that is reset for good still costs two lines a second.

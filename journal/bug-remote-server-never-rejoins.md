# A server 20 to 30 ms away never rejoins while small steps commit

A model testing the core found it.

- **How it showed.** After a restart the server stayed `lagging`, and fell further behind.
- **Cause.** A source sent one step for each round trip, and steps committed faster.
- **Fix.** A reply has all later steps, up to 256 or about 4 MB.
- **Test.** `LongFaultsTest.DistantServerRejoinsWhileStepsCommitFasterThanItsRoundTrip` failed before the fix. In the script the server is healthy after 1.1 s.
- **Cost.** A source copies up to about 4 MB at once on its node's thread. A link that needs more than that in each round trip still cannot catch up.

# Stalls from lost messages counted against a valid batch

Found by the simulation's random faults, after an unrelated change had shifted their timing.

**How it showed.** With 6 partitions of 6 replicas, 30% of the messages were lost for 9 s, and then one whole group was killed. A valid batch got 503, and its producer was refused for 10 s.

**Cause.** The losses left one server of a group in the view, so each of its stalls counted as a failure of the whole group. The count went on although an attempt in between
had failed for a broken link.

**Fix.** Such an attempt restarts the count of stalls. Losses in which no attempt is attributed to a link [needed another fix](bug-lossy-zone-stops-service.md).

**Test.** `FailureClassifierTest.BrokenLinkRestartsTheCountOfStalls`.

**Cost.** While links keep breaking, a batch that hangs or crashes its servers is refused later.

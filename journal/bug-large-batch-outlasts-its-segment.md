# Beside a live producer, a large batch on a slow link got 504 for ever

**Found by** a model that tested recent changes. At 20 Mbit/s and 200 steps a second, a batch that takes 8 s alone got 504 seven times in 77 s.

**Cause.** A segment lives for a number of versions. It grew only within one request, which timed out first.

**Fix.** The gateway counts the versions that commit while its links send a large write. The next one gets twice that, in proportion to its bytes. Always giving the longest lifetime would delay the trimming of the log.

**Cost.** The first write on such a link is still wasted. A write of over 2,048 versions stays open: the controllers and archives of released versions assume that bound.

**Tests.** `LifetimeOfALargeSegmentFollowsThePreviousWrite`, and `KnownIssueWriteOfOver2048VersionsOutlastsItsSegment`.

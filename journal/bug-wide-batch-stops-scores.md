# One wide batch, or a slow link, stopped scores

Found by a model testing the limits.

**How it showed.** One valid batch of 10,000 rows with 32 million inputs delayed other clients' scores by seconds, and changed the coordinator. On a gateway's link of 100 Mbit/s,
a batch of 2,000 rows with 2 million inputs was never applied, and nearly every score got 503.

**Causes.**

- A segment was one frame. Both event loops copied all of it several times in one event, and sent no heartbeat meanwhile.
- Version reads waited behind segments, in the link's queue and in the kernel's.
- A segment was sent again after 350 ms, and written anew after 3 s, although its first copy had not left the process. So a slow link's queue only grew.
- Records waited for the disk's write of the whole segment, so on a slow disk the version became stale.

**Fix.** [bulk-messages.md](bulk-messages.md) has the design and the measurements. No format changed, and no batch is refused for its size.

**Tests.** `LinkTest.MessageOvertakesAPartlySentBulkMessage` and `OtherMessagesOvertakeBulkOnesAndSmallBulkOnesOvertakeLargeOnes`; `SegmentWriterTest.ResendsNothingThatALinkHoldsOrHasJustSent` and
`WaitsLongerForALargeSegment`; `LogRepairerTest.RepeatsNoSegmentThatIsBeingReadOrSent`; `LargeSegmentTest`; and `BatchWriteTest`. They replace a manual expected failure. The script that found the bug holds.

**Cost.** A gateway has one write of large batches in progress, of about 4 MiB or one batch. A lost large segment is sent again later, by 50 ms for each megabyte.
A segment of 8 MiB or more takes a file of its own, and an fsync for each 4 MiB.

# Replacing the controllers' disks in turn lost retained steps that share a segment

Found by a model testing [the copy of the retained log](bug-disk-replacement-loses-retained-log.md).

- **How it showed.** After ten outages of one controller and three new disks, `archive` lacked 2 to 7 steps, and so every version up to the next snapshot, in 4 of 5 runs.
- **Cause.** A copy had a shared segment once, after its first step. If the source was itself a copy, much newer records came before the segment's other steps, and each reader dropped the segment as expired.
- **Fix.** The copy repeats a segment after a record that expires it. Both readers also let a record expire a segment that followed it in the log; now only a record of a later reply does.
- **Tests.** `CopyOfACopyKeepsStepsThatShareASegment`, and `RecordThatMayPrecedeASegmentDoesNotExpireIt` for each reader.
- **Cost.** Some segments are stored twice. A copying controller holds the segments of a few hundred versions in memory, also after it has written them.

# A slow peer made a healthy server keep ever more steps

A regression of [the longer lease](bug-slow-digest-prevents-rejoin.md), found by a model that reran the fault scripts.

- **How it showed.** One of two replicas ran for 10 ms in every 400, beside 1,000 training rows a second. The other grew from 175 to 475 MB in 150 s, and had not levelled.
- **Cause.** The reader doubled its lease after every copy that did not bring it into the view, whatever the reason, and the source added that extension to the lag that it tolerates. A slow reader thus fell further behind each time.
- **Fix.** The reader asks for an extension only after its process was paused for over half a lease since its first copy, and for twice that pause. The source lets an extension cover one silence, and never a growing lag.
- **Test.** `SourceKeepsNoMoreStepsForASlowServerAfterEachCopy`. Without the fix, the source served steps that were 14 s old, against a limit of 6 s. `ServerThatIsPausedAfterEverySnapshotRejoinsWithALongerLease` still passes.

All runs, on a machine that others loaded heavily. The script's limit for the ratio is 1.25.

| Build | First and last sample, MB | Last third / second third |
|---|---|---|
| Before the doubling | 176, 402; 169, 356 | 1.01; 1.01 |
| With the doubling | 166, 395, still rising at 105 s | 1.16 |
| Only the reader's change | 171, 687 | 1.57 |
| Both changes | 163, 358; 178, 418; 182, 558 | 1.01; 1.13; 1.42 |

With only the reader's change, the machine's load average was about 170, and training stalled for 45 s. Whether the stall or an extension caused its growth was not traced.
It showed that a slow reader can have such pauses too, which led to the source's change.

**Open.** One run with both changes still exceeded the limit. A trace of the run with 1.13 showed no extension at all: the reader's lag at its first request after a copy varied from 6 to 13 s, and the resident memory follows the longest.
So the growth that remains probably follows the duration of a copy, which only the spare memory bounds. The two runs before the doubling do not show whether that build has it too.

**Cost.** A reader that is cut off after every copy, but not paused, gets no extension.

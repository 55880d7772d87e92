# Three more ways in which `ingest` misjudged its input

A model that tested [the rules for missing labels](label-feed-completeness.md) found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A resent label lost to its truncated copy, so its row became a dead letter. | The copy got the time of the message before it. | The time is read from the damaged text, unless it is implausibly early. | `test_resent_label_with_an_earlier_time_replaces_its_damaged_copy` |
| A stream repeated a file that was trained after its empty first run. | Only the run that created the stream checked for files. | Each start checks, until the stream has applied an offset or stored a start time. | `test_stream_without_learned_rows_repeats_no_file_that_was_trained_since` |
| A feed without heartbeats stalled within its backlog, and the remaining frauds became good payments. | An hour of silence ended the backlog. | After an unusual gap, 90% of the labels that the mean rate predicts must arrive first. | `SecondStallDoesNotEndItWhileMostOfTheOutagesLabelsAreMissing` |

Letting any later valid label replace a damaged one was rejected: an old label that is resent would then override a damaged correction.

**Costs.** Label tables are rebuilt. If an unusual gap has no backlog, as on a feed's first weekend, training waits until ordinary labels have made up the count, a heartbeat comes, or four times the gap has passed.
A stream without applied offsets needs its `--assume new` at each start.

## What stays open

- A feed with too little history has no rate, and one that stalls after 90% of the predicted labels sends what a finished backlog of that size sends.
- A malformed label without an id names no row. `ingest` can only stop, or drop every payment of the last delay. Stopping is the default. With a dead-letter topic it would halt training at each unmatched chargeback,
  and the operator could do no more than skip it. [It now stops all the same](bug-ingest-label-without-id.md), since a stop loses nothing.
- A damaged label without a readable time may be newer than a valid one that follows it, so its row stays a dead letter.

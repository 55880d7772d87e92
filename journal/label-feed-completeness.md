# When a missing label is evidence

A payment without a label is learned as good. Models testing `ingest` found six ways in which that taught frauds as good payments, with exit code 0. All had one cause: a time that the feed had
not vouched for was taken as proof that it was complete. The rules below were chosen by argument and by the tests named in the bug files, not from recordings of real feeds.

## The end of a backlog

A feed that resumes may stamp all of its backlog with the present time. Only a heartbeat proves that the backlog has ended, but a feed without heartbeats must not stop training for ever.

| Option | Why not, or not alone |
|---|---|
| An hour from the event time, as released | A local time or a date is hours behind the clock, so the hour was over at once: 27 of 28 frauds became good payments. |
| An hour from the arrival | A backlog of ten days can take longer. |
| Only heartbeats, once the feed has sent one | An operator who sends one by hand, as the note advises, would have to send one after every later gap. |
| An hour without a label | A busy feed never has one. |
| As long as the pause | A daily export's next batch comes at about that time, and a short outage with a slow catch-up passes it. |
| Letting labels through whose times advance faster than their arrival, as they must be true issue times | It would spare a freshly loaded history its hour. But an export in the order of ids looks the same, and its first late time would close every window. |
| The rate (chosen, with silence and a deadline) | A feed that catches up must send faster than it did before its pause. An hour at or below that mean ends the backlog. |

The mean counts each pause as one hour. With whole pauses, a feed that works in office hours would exceed its mean all day, and close windows only at night.
A feed with heartbeats gets neither the rate rule nor the silence rule, so a second stall in the middle of its backlog is harmless. Every feed has a deadline of four times the pause, in case its rate has
risen for good or its heartbeats have ended. Only a longer pause moves that deadline, since periodic ones would otherwise move it for ever.

Silence is confirmed by a query of the partition's end, because an empty fetch queue may mean that the reader itself was paused. A label that arrives while the reader is connected has the reader's time.
An earlier one has its Kafka timestamp; giving it the reader's time would hold each daily `--until-end` run at its last gap.

What it costs: labels that were just loaded, with old times and no heartbeat, close windows an hour later than before. A busy feed without heartbeats closes none during its first delay.

What cannot be known: a feed without heartbeats that stalls for over an hour in the middle of its backlog sends the same messages as one that has finished. So does a backlog that outlasts the deadline, and one
that arrived while no reader was connected and has timestamps that are hours too old.

## The feed's beginning

The release let rows from the last delay before the first message pass, so that an ordinary start needed no option. But those rows lack every chargeback from before the feed began, and nothing tells that
start from a complete one. Now each older row needs a statement, and a heartbeat before the first payment avoids it. The stop comes as soon as the beginning is known, not a delay later.
The beginning is the time of a partition's first message. It was the lowest time of all messages, which one resent old label could move back by years.

## Labels that retention has deleted

| Bound on their times | Result |
|---|---|
| The first retained message's time, as released | Wrong for a date, whose day had only begun, and for a resent old label: 15 and 16 of 16 frauds. |
| Its Kafka timestamp | Sound, but a history that was loaded last week would lose all of its rows up to last week, and local times east of UTC pass it. |
| The timestamp less the least lag of the next 100 messages (chosen) | It follows a zone's offset. If every lag is over a day, the messages are a loaded history, and their order decides. |

## A replaced labels topic

A new stream name with a start time was the obvious advice. But partitions are not in exact time order, so no start time separates learned rows from the others, and the stream's offsets are intact.
`--labels-complete-from` keeps them. Its time is part of the new topic's identity, so a kept option covers no second replacement, and it overrides a kept `--has-earlier-labels`.
The error proposes the time of the newest message, because a truncated topic may have a gap anywhere before that.

## A malformed label

Its row becomes a dead letter. Stopping training whenever the id is unreadable would defeat the dead-letter topic, so each string and word of such a message counts as a possible id. A false match costs one
dead letter. A message that does not contain its id in any form protects no row, so [an unreadable id now stops training after all](bug-ingest-label-without-id.md).

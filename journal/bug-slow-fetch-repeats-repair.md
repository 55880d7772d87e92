# A slow fetch made a repair move one server after another

Found by a model testing node changes.

- **How it showed.** A moved server fetched an imported network's files for longer than the repair delay. Another healthy server was then moved, and deleted its checkpoints, and so on.
- **Cause.** The fetch precedes the server's state machine, so it sent no status and counted as lost.
- **Fix.** The fetcher sends the controllers a `fetch_notice` every second, except while a write is pending, so a hung disk still counts as lost. Only the repair policy and the status read it.
  A status without a state was rejected: the recovery, the scrub and the checkpoint planner would have waited for that process, which cannot answer them.
- **The same mistake elsewhere.** The fetcher repeated a request after a fixed second, so below 8 Mbit/s each repetition queued another megabyte. The timeout is now twice the last chunk's duration, from 1 to 60 s. This was found by reading.
- **Test.** `test_repair_waits_for_a_server_that_fetches_files` hides the source's file instead of limiting the bandwidth, so load cannot hide the bug, and CI runs it.
- **Cost.** A server whose group cannot deliver the files delays further moves into that group, which could not get them either. Controllers of 622ba7d2 ignore the notice.

**A regression, now fixed.** A model testing this fix found that the notice was also sent while nothing arrived. So a server that could not reach its source never counted as lost, and its group got no other.
The fetcher now pings its group every second, and sends the notice only after a reply or a chunk (`test_stalled_fetch_does_not_block_the_repair`, manual).
Requiring a chunk was rejected: a source with a slow or unreadable disk would again get one server after another moved, though none could fetch from it.
A source that is cut off from all donors still gets them moved in turn, one for each repair delay, as long as their groups can spare one.

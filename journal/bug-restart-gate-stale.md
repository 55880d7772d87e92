# The status showed a stopped node as healthy

Found by a model testing backups and upgrades.

**How it showed.** A script that followed "Restart in turn" read the status directly after a restart, found every node healthy, and
took the next one. With plain restarts scores were refused. With new disks the whole model was lost.

**Cause.** Health came from the age of a node's last report, which outlives its process by up to 1.2 s. The project's own test hid
this with a wait that the runbook lacks. Two smaller gaps had the same effect: a restarted server stays in the view until it reports
a missing state, and an admitted server gets no scores until a record names it.

**Fix.** The coordinator holds a report query until each reporting node has echoed a probe that was sent after the query arrived,
for at most 500 ms (`training/report_queue.h`). A node is healthy only if the echo comes from the incarnation that sent its last
report. A server must also have reported a state of the view from that incarnation, and be in the view of the newest record.

Reacting to closed links was rejected: a machine that loses power closes none. Waiting for the next periodic report would have
delayed each status by up to two status intervals, which is 2 s with 1,000 servers.

**Tests.** `HealthTest.NodeThatEndedBeforeTheRequestIsNotHealthy` and `DiskReplacementTest` in `tests/simulation/health_test.cc`, and
`tests/system/faults/test_runbooks_in_turn.py`, fail without the fix. `test_restarts.py` now takes the next node on the first clean status.

**Cost.** A status takes one more round trip, and 500 ms while a node has just gone silent. Each round of probes is one small message
to and from every node; queries share rounds, of which there are at most four in a status interval. It was not measured on a large cluster.

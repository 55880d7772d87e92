# A heartbeat behind the newest label ended no backlog

Found by a model testing `ingest`.

**How it showed.** A feed sent a heartbeat every ten minutes, each five seconds older than its newest label. After an outage of a day it held training for four more days, while the note asked for a heartbeat.

**Cause.** A heartbeat counted only if no label was newer, which a busy feed may never achieve.

**Fix.** It counts if it is no older than the first label after the pause, since it then vouches for the whole pause.

**Cost.** One more number in the label table, which has a new format version.

**Test.** `test_heartbeat_behind_the_newest_label_ends_a_backlog_that_it_covers`.

# `score` never finished a file of costly rows

**Found by** models testing the clients and the fixes of the file commands. 250 rows of about 20 ms each exceeded the timeout
in every retry. This also covers `score-costly-rows-after-cheap-rows` and `score-collapses-on-slow-link`.

**Cause.** Requests had a fixed size, and were resent whole.

**Fix.** After two failures at each gateway, the outstanding rows are sent in requests of a quarter of the size. The size
doubles after 64 responses.

**Failed attempt.** Sizing requests by their latency could not help a request that was already sent, and fell to one row on a
link with 550 ms of delay.

**Test.** `ScoreSizeTest.RequestsThatKeepFailingAreSplit` fails without the fix.

**Cost.** In an outage, up to eight rounds of attempts precede the `--retry-seconds`.

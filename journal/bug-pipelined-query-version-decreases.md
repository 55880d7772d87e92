# A pipelined query stated an earlier version than the response before it

Found by a model testing the core.

**How it showed.** A producer query or a status request behind a batch on one connection had a lower version than the acknowledgement, and its ranges lacked that batch.

**Cause.** Pipelined requests run concurrently, and only scores and acknowledgements were compared with the connection's version.

**Fix.** A query below the connection's version is started once more when it is first in line. That read is linearizable, so one repetition is enough. A query's version also raises the connection's.

**Test.** `PipeliningTest.QueriesAgainRatherThanGoBackward`.

**Cost.** One more read for such a query. An admin action is not repeated, so the response to one that is pipelined behind a later version still states its own.

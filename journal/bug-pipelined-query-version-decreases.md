# A pipelined query stated an earlier version than the response before it

Found by a model testing the core.

**How it showed.** A producer query or a status request behind a batch on one connection had a lower version than the acknowledgement, and its ranges lacked that batch.

**Cause.** Pipelined requests run concurrently, and only scores and acknowledgements were compared with the connection's version.

**Fix.** A query below the connection's version is started once more when it is first in line. That read is linearizable, so one repetition is enough. A query's version also raises the connection's.

**Test.** `PipeliningTest.QueriesAgainRatherThanGoBackward`.

**Cost.** One more read for such a query.

**Admin actions** were first exempt, so the response to one could state a lower version than the response before it. They are now repeated too: a committed `request_id` gets its original outcome, with the present version and state.
`PipeliningTest.RepeatsAnAdminActionRatherThanGoBackward` shows it.

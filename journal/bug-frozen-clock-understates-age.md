# A gateway with frozen clocks states too low an age

**Open, and no gateway can fix it.** Found by a model testing the known issues.

**How it showed.** A gateway was paused for 6 s with scores in flight, and its clocks stood still, as in a paused virtual machine. It then answered with a version that was 6 s old, and an age under 2 s.

**Proof.** Take any gateway algorithm, and a run in which it answers a score. Build a second run in which its machine is frozen just before it writes that response. Its clocks and every message that it has received are the same, so
it writes the same bytes, however long the freeze was. Reading the version again after the pass only moves that point: the freeze can begin once the controllers' replies have been sent. On a loaded gateway some score is always there.
That second read would pass the test, which freezes during the pass, and add a round trip to every score. It was therefore not built.

To the client, the second run equals one in which the response was delayed in the network, which the [fault model](../docs/failures.md#fault-model) covers: only the receiver can measure it. The commands and the Python client
[add the round trip](client-freshness.md) to the age, and reject such a score. Requests that arrive after the freeze read the version anew.

**Test.** `test_gateway_whose_clock_was_frozen_serves_no_stale_version`, an expected failure, uses plain HTTP.

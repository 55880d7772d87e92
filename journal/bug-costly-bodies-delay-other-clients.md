# A body that was costly to parse delayed other clients

Found three times, by models testing the cluster under stress and against outside specifications: `parser-queue-blocks-other-clients`,
`nfkc-expansion-delays-scores` and `inline-parse-blocks-http-thread`.

**How it showed.** Categories of U+FDFA, which NFKC expands 18-fold, raised another connection's median from 1.8 ms to about 90 ms.
A 160 KB request for a model with 4,096 crosses blocked an HTTP thread for up to 3.5 s. Four 30 MB bodies of a client that had
disconnected delayed another client's 300 KB request by 20 s, and its error blamed the controllers.

**Cause.** Only its size chose the thread that parsed a body. The background thread was one queue, which ignored disconnects, and a
category had no length limit.

**Fix.** A parse counts its crosses and normalized bytes before it does that work. If they exceed the thread's budget, it starts again on
the next of four threads: the serving thread, two with 32 and 256 times its budget, and one without a limit. A disconnect stops it. A category
has at most 64 KiB, and a timeout that passes before the parse ends is reported as that.

A length limit alone would not do, since a body can hold many categories. A thread for each body would share time better, but one parse can
hold hundreds of megabytes.

**Tests.** `tests/api/costly_body_test.cc`, and `LengthIsLimitedBeforeNormalization` in `tests/model/categories_test.cc`.

**Cost.** Two more threads for each HTTP thread, each of which can hold a parse, and a costly body is parsed in part up to four times. Longer categories, which were accepted, get 400.

**Limits.** A body waits for those of its own thread. Before the thread with 256 times the budget, an ordinary body over 8 MiB also waited for the costliest ones (`JobOvertakesAFarCostlierOne`). The calls of one gRPC connection each have a position in these queues.
The budget is for each body, so small costly batches add up, until they have the bytes that `ParseLimiter` gives training in one iteration.

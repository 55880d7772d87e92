# A missing TLS file crashed `ingest`, and its path reached the log

Found by a model testing `ingest`.

**How it showed.** With a wrong `ssl.ca.location`, the command ended with `SIGSEGV` instead of its error. Before that, librdkafka logged the value, including a password that a missing line break had put on the same line.

**Cause.** A failed `rd_kafka_new` frees the configuration's interceptors, and destroying the configuration freed them again. Only the returned error was redacted, and not the log lines.

**Fix.** The configuration is not destroyed after that call, and the lines that the call logs are redacted too.

**Cost.** One configuration leaks just before the process exits.

**Test.** `test_unreadable_file_of_an_option_is_logged_without_the_value`.

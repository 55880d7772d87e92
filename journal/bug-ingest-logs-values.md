# `ingest` logged card numbers

Found by a model testing the security promises.

- **How it showed.** The note for a dead letter, and the error of a stopped partition, quoted the value that could not be read.
- **Cause.** They passed on the errors of the table reader, which are written for the terminal of `train`.
- **Fix.** The message parser replaces each quoted text of an error that is no known key, also in a refusal of the cluster. Unknown keys go too, since a key can be data. Two errors that had a bare value now quote it, and no error has the time of a row. A flag in each cell parser was rejected: the next new error would have leaked again. Excerpts escape DEL and the C1 controls. No log statement of a node formats a field value.
- **Cost.** The header of a dead letter lacks the value too; the letter itself has it.
- **Test.** `tests/system/ingest/test_ingest_logs.py`, which also reads the logs of the nodes; `NoErrorHasAValueOrAnUnknownKey` and `ErrorEscapesTheControlsOfAKey`.

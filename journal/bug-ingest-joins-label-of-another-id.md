# `ingest` gave the payment 1001.10 the label of 1001.1

Found by a model testing the clients.

- **How it showed.** With ids of the form `ORDER.INSTALLMENT`, a good payment was learned as a fraud, and a fraud as a good payment. The exit status was 0.
- **Cause.** Ids were canonicalized by the rules of the first release, which drop trailing zeros.
- **Fix.** Ids keep them. `7.0` still equals `7`. The label table has a new format version, so it is read again from the topic.
- **Rejected.** Refusing such an id, as a categorical field does, would stop the stream with no way to declare it.
- **Test.** `MessageParserTest.IdMayBeAFieldButMustBeUnambiguous`, which failed before. The tester's script now learns all four labels.
- **Cost.** A decimal id that only one topic writes with a trailing zero no longer joins. The changelog has that step.

# `import` merged neurons whose ids were rounded

**Found by** a model testing the clients. `numpy.savetxt(fmt="%g")` wrote ids such as `1.20001e+06`, and 1,000 neurons became 101.

**Cause.** Any integral float was an id.

**Fix.** A file is refused if two distinct ids end before their units digit and are longer than every complete id. R and Java omit only zeros, and write the other ids of that length in full.
Ids that all round to one value, such as 1,000,000 to 1,000,004, look like R's exact `1e+06`, and are not detected.

**Test.** `RoundedIdsAreRefused`. The case of 5 ids in `test_rounded_ids_do_not_merge_neurons` is an expected failure.

**Cost.** A file whose only longest ids are exactly `1e+05` and `2e+05` must spell them as integers.

[Declared inputs](declared-inputs.md) later replaced this rule.

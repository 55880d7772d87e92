# A snapshot's own version was never compared with the committed digest

Found by a model testing the operator's tools.

**How it showed.** After `neurocut calibrate audit/snapshot-V`, `archive --check` passed, and `score --at-version V` printed 99 of 100 scores wrongly as "Reproduced".
`--check` also passed without a snapshot's `applied-batches.bin`.

**Cause.** A replay compared digests only if it had applied a step. The changed snapshot was consistent in itself.

**Fix.** Loading a snapshot compares its digest with the archived step of that version, or for the first version with the manifest's model. `--check` reads the applied batches too.
A snapshot whose step is missing or damaged still has only its own checksums and the comparison of its settings.

**Test.** `test_a_consistent_snapshot_of_other_parameters_gives_no_score`.

**Cost.** Loading a snapshot reads one file of steps, of up to 64 MB.

# `--assume corrected` skipped a chargeback that had other changes

- **Found by** a model that tested [the previous fix](bug-corrected-drops-late-chargebacks.md).
- **Symptom.** Among corrections of good payments, a row whose amount and label had both changed was skipped with exit code 0.
- **Cause.** One hash covers the label and the fields, so `train` guessed the learned labels from the majority of the changed rows.
- **Fix.** A positive row stores one more key, of its id alone, and the guess is gone. Refusing every changed positive row needs no key, but a daily job would then pass `stale-labels` for good.
- **Cost.** The cluster remembers fewer ids, by the share of positive rows. A changed positive row that an earlier release learned needs `stale-labels`. One of those that changes both its label to negative and another value is still skipped.
- **Test.** `CorrectedSkipsExactlyTheRowsThatKeepTheirLabels`.

## Still open: a float32 copy among exact ids

The row 123456792 with the values of the learned row 123456789 is a rounded copy, or the next payment of a counter that a double click sent. The file's other ids are exact in both cases.
Checking each id that is a float32 value would double the queries, and refuse such healthy files. It was not built.

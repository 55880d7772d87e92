# A float gave the version 2.10 the score of 2.1

- **Found by** two models that tested the clients.
- **Symptom.** In a field under `versions`, 2.10 scored 0.005 from a file, but 0.34 as an `FP64` tensor or in a frame of `pd.read_csv`.
- **Cause.** Only verbatim fields refused float tensors, and the Python client did not know the key.
- **Fix.** Both refuse a float with a fraction in such a field, also in an added one. Whole numbers and NaN have one meaning, and pass.
- **Test.** `test_float_with_a_fraction_is_refused_as_a_version`.
- **Cost.** A column whose floats never had a trailing zero is refused too. A number in a dict or in `/v1/score` still counts as it is written, since no reader of a table has chosen its type.

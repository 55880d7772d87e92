# A float gave the version 2.10 the score of 2.1

- **Found by** two models that tested the clients.
- **Symptom.** In a field under `versions`, 2.10 scored 0.005 from a file, but 0.34 as an `FP64` tensor or in a frame of `pd.read_csv`.
- **Cause.** Only verbatim fields refused float tensors, and the Python client did not know the key.
- **Fix.** Both refuse a float with a fraction in such a field, also in an added one. Whole numbers and NaN have one meaning, and pass.
- **Test.** `test_float_with_a_fraction_is_refused_as_a_version`.
- **Cost.** A column whose floats never had a trailing zero is refused too. A JSON number in `/v1/score` still counts as it is written.
  The Python client reads the model before its first float, so `test_producer_keeps_a_sequence_whose_acknowledgement_was_lost` now loses only the batch's response.
- **Gaps of the first fix,** found by two models. It checked only frames, and so missed `to_dict("records")`. It also missed verbatim fields, which `draft` chooses for versions beside `NA` or `2.1.3`.
  `test_verbatim_fields_have_the_text_of_to_csv` had such fractions, which `test_fraction_is_refused_in_a_verbatim_field` now has.
  The queue consumer made floats of JSON numbers, so it first taught 2.10 to 2.1, and then stopped at the new error. It now keeps their text in those fields (`test_consumer_keeps_the_spelling_of_versions`).

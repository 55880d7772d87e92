# A sparse float32 column had other categories than its CSV file

- **Found by** a model that read the Python client.
- **Symptom.** The client sent 0.1, where `to_csv` writes 0.10000000149011612.
- **Cause.** pandas widens a sparse column for `to_csv`, but not a dense one.
- **Fix.** The client widens it too, except for a value that may be a rounded id, which stays an error.
- **Test.** `test_float32_category_has_the_text_of_to_csv`, with pandas 1.5.3 only.
- **Cost.** None.

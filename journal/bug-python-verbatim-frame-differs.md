# The Python client sent other verbatim categories than `to_csv` writes

**Found by** a model testing the clients. A row scored 0.9987 from the file of a frame, and 0.248 from the frame itself.

**Cause.** The client sent 2.0 as `2` and `True` as `true`. A verbatim field keeps the spelling, and the client did not know which fields are verbatim.

**Fix.** `GET /v1/model` lists them, and the client sends the values of such a column as their Python text.

**Test.** `test_verbatim_fields_have_the_text_of_to_csv`.

**Cost.** A client's first frame always fetches the model's fields.

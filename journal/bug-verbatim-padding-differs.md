# A padded value of a verbatim field had another category in a frame

**Found by** a model testing the clients. A row scored 0.767 from the file of `to_csv`, and 0.271 from the frame.

**Cause.** The CSV reader drops spaces around an unquoted cell, and the Python client kept them.

**Fix.** The client refuses such a text in a frame, and says how to get either category. Stripping it would be wrong for a model that was trained from JSON.

**Test.** `test_padded_texts_are_refused_in_a_verbatim_field`.

**Cost.** Such frames need a conversion.

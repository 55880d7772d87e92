# The Python client sent the category 2.0 as 2

- **Found by** a model that tested the clients.
- **Symptom.** In a verbatim field, the dict `{"app_version": 2.0}` scored 0.076 instead of 0.269.
- **Cause.** The client writes an integral float as an integer, because pandas turns an integer column with a gap into floats. Only frames asked whether the field is verbatim.
- **Fix.** Such a float is an error in a verbatim field. Sending `2.0` was rejected, since the records of such a frame would then miss the category `2`.
- **Test.** `test_integral_float_of_a_dict_is_refused_in_a_verbatim_field`.
- **Cost.** A client reads the model once, at its first float.

# After a failover, one invalid batch blocked a `Producer` for good

Found by a model testing the clients.

**Symptom.** A batch got no response from one gateway and 400 from the next. The `Producer` then refused every other batch until that one was acknowledged, which it could never be.

**Cause.** Only an acknowledgement released the sequence.

**Fix.** A 400, 409 or 413 for the batch releases it too. If an earlier attempt is applied after all, the cluster refuses other content for that sequence.

**Test.** `test_producer_goes_on_after_an_invalid_batch_whose_response_was_lost` in `system/test_python_client.py` fails with the released client. The reproduction passes.

**Cost.** None.

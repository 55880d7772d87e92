# A gRPC client could not notice lost commits

A known issue of commit tokens, reproduced by a model testing the gateway.

**How it showed.** A gRPC response had no commit token, so its client could not detect another history.

**Cause.** Only the HTTP session issued and checked tokens.

**Fix.** The check is in `RequestPipeline`, which both protocols use. A response has the parameter `commit_token`, and the metadata `neurocut-commit` is checked for each score of a call.
A tester then found that streams named the error `invalid_argument`, as did the REST paths under `/v2`. Every interface now takes the name from one function.

**Test.** `test_grpc_refuses_a_commit_token_of_another_history` in `tests/system/test_cluster_identity.py` fails without the fix.

**Cost.** One more parameter in each response.

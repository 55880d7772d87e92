# `up --accept-lost-commits` waited for its timeout when it was repeated after a kill

Found by a model testing the operator's tools.

- **How it showed.** `up` printed the present id as progress, but failed only after `--start-timeout`, 900 s by default. The window is short: 48 further kills missed it, so the test builds the state.
- **Cause.** The kill came when only etcd had the new id. `up` compares the option with the logs and the other nodes' files, so only the running controllers refused it.
- **Fix.** `up` fails once the status has had that refusal for 10 s. A valid start can have it briefly.
- **Test.** `test_acceptance_with_an_id_that_only_etcd_has_replaced_is_refused`.
- **Cost.** None.

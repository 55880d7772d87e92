# `up` waited for its timeout with the id of another restore

Found by a model testing the operator's tools.

- **How it showed.** One backup was restored twice, and the controllers of the first restore were put back. With the second restore's id, `up --accept-lost-commits` failed only after `--start-timeout`.
- **Cause.** Both acceptances have the same epoch, so the check before the start admits both ids. The controllers then reported lost commits, which `up` did not count as a refusal.
- **Fix.** A stop that asks for another id than the given one is a refusal too.
- **Test.** `test_acceptance_with_the_id_of_another_restore_is_refused`.
- **Cost.** None.

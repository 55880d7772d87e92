# `ingest` skipped messages after an unclean leader election

Found by a model testing `ingest`.

**How it showed.** The new leader lacked 50 learned messages and had 80 new ones. The first 50 of those were skipped, with exit code 0.

**Cause.** The read mark was checked only after a reported connection error. A leader change has none, and librdkafka also omits a repeated one.

**Fix.** A cursor [fails on any other broker or connection](ingest-broker-requests.md#not-skipping), and the mark is checked again. Each leader change costs the partition the retry delay of 0.5 s, its checks and its prefetched messages.

**Test.** `test_new_leader_must_have_the_learned_messages` and `test_truncation_after_a_repeated_disconnect_is_found`.

**Still open.** If the leadership moves away and back between two fetches, the client gets the same responses as from an intact log. Checking the last batch's mark before each batch misses a truncation between that mark and the fetch position.
Only reading every message twice, or the leader epochs of a later librdkafka, would show it. `test_unclean_election_that_returns_to_the_same_broker_is_found` is an expected failure.

**An attempt with a later library.** With conda-forge's librdkafka 2.14.1, the 29 other tests of that file passed unchanged. A cursor that fails when `rd_kafka_message_leader_epoch` changes also passed this test, once the new
leader's batch had another epoch. It was not kept, because that build brings 20 more libraries, and replaces OpenSSL, zlib and libstdc++ in every node, since all roles are one program. The build would also need a second package manager.
Its static library, or a release of Debian with librdkafka 2.1 or later, is left to try. Debian's backports could not be checked: the machine lacked `gpgv`.

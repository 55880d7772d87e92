# Some Kafka properties could give wrong results or crash `ingest`

Found by a model reading `ingest`.

**How it showed.** An invalid `sasl.oauthbearer.config` crashed the command after 10 s, in 1 of 6 runs. The wrong results were not reproduced, because the scripted broker has neither old fetch formats nor followers.

**Cause.** With `api.version.request=false`, or after a failed negotiation with `api.version.fallback.ms`, librdkafka uses a fetch version that lists no aborted transactions. With `client.rack` it reads from a follower, which may lack the marked message. With `enable.sasl.oauthbearer.unsecure.jwt`, which is meant for development, version 2.0.2 renews the token through a null queue, also if it is valid.

**Fix.** Other values than the defaults are refused, except that `client.rack` is ignored, so such a deployment now fetches across racks.

**Test.** `test_error_in_the_options_file_names_its_line_and_no_value`.

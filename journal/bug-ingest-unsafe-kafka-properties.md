# Two Kafka properties could give wrong results

Found by a model reading `ingest`.

**How it showed.** It was not reproduced, because the scripted broker has neither old fetch formats nor followers.

**Cause.** With `api.version.request=false`, or after a failed negotiation with `api.version.fallback.ms`, librdkafka uses a fetch version that lists no aborted transactions. With `client.rack` it reads from a follower, which may lack the marked message.

**Fix.** Other values than the defaults are refused for the first two. `client.rack` is ignored, so such a deployment now fetches across racks.

**Test.** `test_error_in_the_options_file_names_its_line_and_no_value`.

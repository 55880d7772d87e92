# The nginx example reset a gRPC stream after 60 idle seconds

Found by a model testing earlier leads.

- **How it showed.** A stream got `RST_STREAM` after 60 s without a request, although the gateway allows 120 s.
- **Cause.** The example kept nginx's default `client_body_timeout`.
- **Fix.** It sets 120 s.
- **Test.** `test_nginx_allows_a_stream_the_idle_time_of_the_gateway` checks only the directives, because a real stream would take over a minute.
- **Cost.** None.

# The commands failed through a proxy that offers only TLS 1.2

Suspected by a model reading the code, and confirmed with the `status` command.

**Cause.** Gateways accepted TLS 1.2 for the sake of such proxies, but the commands required 1.3.

**Fix.** Both use one setting: 1.2 with ECDHE and AEAD ciphers, without renegotiation. Links between nodes still require 1.3.

**Test.** `test_command_connects_to_a_proxy_that_offers_only_tls_1_2` fails without the fix.

**Cost.** None known.

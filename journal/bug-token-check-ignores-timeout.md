# A score's token check ignored `timeout_ms`

A known issue of commit tokens, reproduced by a model testing the gateway.

**How it showed.** On a gateway without a recent version, a score with a newer commit token waited for the default timeout, despite a shorter `timeout_ms`.

**Cause.** The check preceded the parsing of the body, which holds the timeout.

**Fix.** A score is parsed first. The session's expiry timer answers 503 once the timeout has passed, which can be up to 100 ms late.

**Test.** `test_timeout_of_a_score_limits_its_token_check` in `tests/system/test_cluster_identity.py` fails without the fix.

The first version of the fix let an earlier score's repetition submit the parsed score before its check. A review found that before any release;
see `PipeliningTest.ScoringAgainDoesNotSkipALaterTokenCheck`.

**Cost.** A score is parsed even if its token is then refused.

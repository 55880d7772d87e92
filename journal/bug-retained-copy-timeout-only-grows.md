# The timeout of the retained log's copy never shrank

Found by a model reviewing [the fix for slow links](bug-retained-copy-livelocks-on-slow-link.md), and reproduced in a unit test.

**How it showed.** After five lost requests, each later loss delayed the copy by 32 s or more, although the link was fast again.

**Cause.** Each timeout doubled `reply_timeout_`, and nothing reduced it.

**Fix.** A reply sets it to twice the time that its request took, and at least to the initial value.

**Test.** `RetainedLogRepairerTest.TimeoutShrinksAfterAFastReply` fails without the fix.

**Cost.** None.

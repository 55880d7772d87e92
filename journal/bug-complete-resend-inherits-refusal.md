# A resend with `complete` got the refusal of its held original

**Found by** a model that read the code; confirmed on a real cluster. It got 409 `label_run_exceeded` if it arrived in the second for which the original was held.

**Cause.** The coordinator took it for the same request.

**Fix.** A waiter with the other value of `complete` gets 429, and its resend is judged by itself.

**Cost.** One resend.

**Tests.** `test_complete_resend_does_not_get_the_refusal_of_its_held_original`.

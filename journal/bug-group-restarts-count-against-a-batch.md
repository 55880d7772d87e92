# Open: repeated restarts of a whole group get a valid batch refused

Found by a model that fixed [the same for pauses](bug-last-view-member-pause-stops-scores.md).

- **How it shows.** Six attempts at one batch fail in 10 s or more, and every server of one group has restarted during three of them. The batch gets 503, and so does its producer for 10 s. It is safe to resend.
- **Cause.** A batch that crashes its servers sends no error, so the coordinator infers it from the crashes.
- **Why it is open.** The coordinator receives the same messages whether the batch or something else ends the process during each attempt. To accept the batch in this case,
  it would have to retry a crashing batch for ever, which stops all scores. A higher limit only moves the bound, and lengthens that outage.
- **Test.** `KnownIssueTest.RepeatedRestartsOfAGroupGetAValidBatchRefused` asserts the violation.

# `archive --follow` continued across a resize

Found by a model testing the operator's tools.

**How it showed.** The follower went on copying the new cluster's log, and only the next run, perhaps weeks later, refused the directory.

**Cause.** The fingerprint was compared once, at the start. A resize keeps the cluster id.

**Fix.** It is compared after each read of the log and each snapshot, before the result is stored. Checking first would not do, because a request is resent through the outage of the resize.

**Test.** `test_follow_ends_at_a_resize`.

**Cost.** One small request for each read of the log.

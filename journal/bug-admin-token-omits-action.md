# An admin action's commit token did not cover the action

A model checking its record of requests against the promises found it.

- **How it showed.** 40 of 95 admin responses had the token of an earlier version. After a restore from just before an acknowledged `pause`, that token passed.
- **Cause.** The token names the newest record that the gateway has seen, and a commit without a new state sends no notice.
- **Fix.** The gateway holds the reply until it has read that version.
- **Test.** `test_commit_token_covers_the_action` in `tests/system/test_admin_requests.py`.
- **Cost.** One version read for an action.

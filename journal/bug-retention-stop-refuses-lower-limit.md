# No admin action could end a stop for a full log after 10 s

Found by a model testing the operator's tools. It came from [that stop](bug-retention-limit-fills-disk.md).

- **How it showed.** 15 s after commits had stopped, `archive --retain-mb 0` was never confirmed.
- **Cause.** An action needs a `seen_version` that was committed within 10 s, and the stopped coordinator committed none.
- **Fix.** While an action waits and no version is recent, the coordinator commits one step.
- **Test.** `test_retained_log_leaves_space_to_lower_its_limit[False-11000]` fails without the fix.
- **Cost.** Such an action takes about 5 s, and adds one record.

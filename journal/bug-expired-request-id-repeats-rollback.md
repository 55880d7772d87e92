# A used request id took effect again

Also `resize-forgets-request-ids`. Found by a model testing the documented caveats, and by one testing the public interfaces.

**How it showed.** A rollback that was repeated with its `--request-id` after 128 other actions undid later training. After a resize, a
repeated `resume` ended a later pause.

**Cause.** Only the admin state remembered ids. It is part of a record, so it has a size limit, and an export dropped its actions.

**Fix.** The applied batch table keeps each action with a request id that leaves the admin state, sorted by id, and an export moves all
listed actions there. A repeated request gets the original outcome, or 409. Records do not grow. Ids that `d6211c7` has already
dropped cannot be recovered.

An export does not keep the list that `training show` prints, because `verify` replays that list against the new cluster's model.

**Tests.** `AdminRequestTest.RequestIdOutlastsTheListOfActionsAndTheLog`, and `test_request_ids_outlast_a_resize` in
`tests/system/test_admin_requests.py`. Both fail without the fix.

**Cost.** The table grows by one `AdminAction` for each requested action, without a limit. Only admins can add one.

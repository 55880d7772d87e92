# A plain batch got the 409 of an `only_if_first` request with the same id

Found by a model testing the core.

- **How it showed.** A request without `only_if_first` got 409, although its id was not applied.
- **Cause.** Requests with one id wait for one queue entry. If that entry's condition failed, all of them got its answer. The same held for requests with other anchors.
- **Fix.** A refusal goes only to the requests with the entry's content and condition. The others get 429, as those with another content did for other refusals.
- **Tests.** `ResentBatchTest.FailedConditionRefusesOnlyTheRequestsThatHaveIt` and `UsedAnchorRefusesOnlyTheRequestsThatHaveIt`.
- **Cost.** The client sends such a request again. Each waiting `only_if_first` request keeps its anchors' ids.

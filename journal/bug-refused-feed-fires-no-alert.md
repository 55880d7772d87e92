# A refused feed fired no alert

- **Found by** a model that tested the operator's tools with a real Prometheus.
- **Symptom.** A feed turned all-zero or inverted. The feed limit refused it and training stopped, but the first alert was the warning `FeedStopped`, after 4 minutes.
- **Cause.** Every rule on labels reads applied rows, and the metrics counted every 409 as `batch_conflict`.
- **Fix.** The critical alert `LabelsRefused` fires for 10 minutes after any `label_run_exceeded`. The metrics now have the code of each 409. A first version had only the rule, and passed its test on a series that no gateway had.
- **Test.** The case for it in `tests/system/alerts_test.yml`, and the metric in `test_backlog_of_one_channel_is_refused_and_counted`.
- **Cost.** The series of `batch_conflict` no longer includes the other codes of status 409.

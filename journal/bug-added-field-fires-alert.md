# Adding a field fired the critical alert FieldMissing

Found by a model testing the alert rules with Prometheus.

**How it showed.** Four minutes after `fields add`, while no client sent the field yet, the alert fired for scores and for training, and kept firing.

**Cause.** The new field's counter of absent values covered only a part of the rule's three minutes, and that of the transactions all of them. The difference counted as present values, and entered the baseline of six hours.

**Fix.** The recording rule skips a field while its series is younger than that window, unless the transactions' series is too.

**Test.** `test_added_field_that_no_client_sends_fires_no_alert`.

**Cost.** An added field has no baseline for its first three minutes.

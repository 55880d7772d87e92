# Alert rules for neurocut (docs/operations.md). Each cluster is one scrape job whose name starts
# with "neurocut". Every gateway reports the whole cluster, so those series are aggregated by job.
groups:
  - name: neurocut
    rules:
      - alert: NeurocutGatewayUnreachable
        expr: up{job=~"neurocut.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Scrapes of {{ $labels.instance }} fail.

      - alert: NeurocutNotServing
        expr: |
          max by (job) (up{job=~"neurocut.*"})
            unless on (job) (neurocut_version_is_fresh == 1 and neurocut_cluster_is_running == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway has a fresh version and a running cluster. Run `neurocut status`.

      - alert: NeurocutRequestsRefused
        expr: |
          sum by (job, route) (rate(neurocut_http_responses_total{
            code=~"overloaded|unavailable|stale_version|outcome_unknown|internal"}[2m])
            or rate(neurocut_http_responses_total{code="cancelled", route=~"score|infer|train"}[2m]))
            / sum by (job, route) (rate(neurocut_http_responses_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of {{ $labels.route }} requests are refused, fail or are abandoned by their clients.

      - alert: NeurocutScoreLatencyHigh
        expr: |
          histogram_quantile(0.99, sum by (job, le) (
            rate(neurocut_http_latency_seconds_bucket{route=~"score|infer"}[2m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency of scores is above 50 ms.

      - alert: NeurocutTrainingSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(neurocut_http_latency_seconds_bucket{route="train"}[2m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 time to acknowledge a batch is above 2 s.

      - alert: NeurocutNodeUnhealthy
        expr: max by (job, node) (neurocut_node_is_healthy) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is down, loading or lagging.

      - alert: NeurocutServerSlow
        expr: max by (job, node) (avg_over_time(neurocut_server_is_slow[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.node }} delays steps, is too busy, or keeps leaving the view.

      - alert: NeurocutNoSpareReplica
        expr: |
          min by (job) (
            max by (job, partition) (neurocut_partition_healthy_replicas < neurocut_partition_replicas)
          ) <= 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A partition has at most one healthy server left.

      - alert: NeurocutNoSpareController
        expr: |
          2 * max by (job) (neurocut_nodes{role="controller", health="healthy"})
            <= max by (job) (sum without (health) (neurocut_nodes{role="controller"})) + 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The loss of one more controller stops scoring and training.

      - alert: NeurocutCheckpointStalled
        expr: |
          max by (job) (changes(neurocut_checkpoint_version[5m])) == 0
            and max by (job) (increase(neurocut_applied_rows_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Rows are applied but no checkpoint completes, so the log and recovery time grow.

      - alert: NeurocutLossRising
        expr: |
          max by (job) (avg_over_time(neurocut_log_loss[15m]))
            > 1.5 * max by (job) (avg_over_time(neurocut_log_loss[6h] offset 15m))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The log loss is 1.5 times that of the last 6 hours. Check fields and labels.

  # These compare a count of the last 3 minutes with the count that an earlier share predicts. That
  # share is of the 6 hours up to 30 minutes ago, or up to 3 minutes ago without so much history. A
  # share needs 1,000 rows and a difference must exceed 20, so that chance fires nothing.
  - name: neurocut-data
    rules:
      # increase() misses the rows that a producer sent before its first scrape.
      - record: neurocut:producer_rows:3m
        expr: |
          max by (job, kind, producer) (neurocut_producer_rows_total)
            unless on (job, producer) last_over_time(neurocut_producer_rows_total[10m] offset 3m)
            or max by (job, kind, producer) (increase(neurocut_producer_rows_total[3m]))
      - record: neurocut:producer_positives:3m
        expr: |
          max by (job, kind, producer) (neurocut_producer_positives_total)
            unless on (job, producer) last_over_time(neurocut_producer_rows_total[10m] offset 3m)
            or max by (job, kind, producer) (increase(neurocut_producer_positives_total[3m]))
      - record: neurocut:producer_rows:6h
        expr: sum_over_time(neurocut:producer_rows:3m[6h:1m]) / 3
      # Each share has one more positive, since a short history may have none by chance. A light
      # feed of positives must not be compared with the cluster, so 20 of them suffice too.
      - record: neurocut:producer_positive_share:6h
        expr: |
          sum_over_time(neurocut:producer_positives:3m[6h])
            / sum_over_time(neurocut:producer_rows:3m[6h]) + 1 / neurocut:producer_rows:6h
            and (neurocut:producer_rows:6h >= 1000
              or sum_over_time(neurocut:producer_positives:3m[6h:1m]) / 3 >= 20)
      - record: neurocut:positive_share:6h
        expr: |
          sum by (job) (sum_over_time(neurocut:producer_positives:3m[6h]))
            / sum by (job) (sum_over_time(neurocut:producer_rows:3m[6h]))
            + 1 / (sum by (job) (neurocut:producer_rows:6h) >= 1000)
      # A new producer is compared with the whole cluster.
      - record: neurocut:producer_expected_positives:3m
        expr: |
          neurocut:producer_rows:3m * neurocut:producer_positive_share:6h offset 30m
            or neurocut:producer_rows:3m * on (job) group_left neurocut:positive_share:6h offset 30m
            or neurocut:producer_rows:3m * neurocut:producer_positive_share:6h offset 3m
            or neurocut:producer_rows:3m * on (job) group_left neurocut:positive_share:6h offset 3m
      - record: neurocut:producer_odds_ratio:3m
        expr: |
          (neurocut:producer_rows:3m / neurocut:producer_expected_positives:3m - 1)
            / clamp_min(neurocut:producer_rows:3m / neurocut:producer_positives:3m - 1, 0)
      # A feed that has had rows in every 3 minutes of the last 10.
      - record: neurocut:producer_is_steady
        expr: |
          min_over_time(neurocut:producer_rows:3m{kind="feed"}[10m]) > bool 0
            and neurocut:producer_rows:3m offset 10m

      - record: neurocut:scores:3m
        expr: sum by (job) (increase(neurocut_score_count[3m]))
      - record: neurocut:score_sum:3m
        expr: sum by (job) (increase(neurocut_score_sum[3m]))
      # The first scores of a new model are no baseline.
      - record: neurocut:mean_score:6h
        expr: |
          sum_over_time(neurocut:score_sum:3m[6h]) / sum_over_time(neurocut:scores:3m[6h])
            and sum_over_time(neurocut:scores:3m[6h:1m] offset 2m) / 3 >= 1000
      - record: neurocut:expected_score_sum:3m
        expr: |
          neurocut:scores:3m * (neurocut:mean_score:6h offset 30m or neurocut:mean_score:6h offset 3m)
      - record: neurocut:score_odds_ratio:3m
        expr: |
          (neurocut:scores:3m / neurocut:expected_score_sum:3m - 1)
            / clamp_min(neurocut:scores:3m / neurocut:score_sum:3m - 1, 0)

      - record: neurocut:transactions:3m
        expr: sum by (job, operation) (increase(neurocut_transactions_total[3m]))
      # The series of an added field covers less of the window than that of the transactions.
      - record: neurocut:present_values:3m
        expr: |
          neurocut:transactions:3m - on (job, operation) group_right
            sum by (job, operation, field) (increase(neurocut_absent_values_total[3m]))
          unless on (job, operation, field) (
            (neurocut_absent_values_total
              unless on (job, operation, field) neurocut_absent_values_total offset 3m)
            and on (job, operation) neurocut_transactions_total offset 3m)
      - record: neurocut:present_share:6h
        expr: |
          sum_over_time(neurocut:present_values:3m[6h])
            / on (job, operation) group_left () sum_over_time(neurocut:transactions:3m[6h])
            and on (job, operation) sum_over_time(neurocut:transactions:3m[6h:1m]) / 3 >= 1000

      - alert: NeurocutLabelsAllZero
        expr: |
          neurocut:producer_odds_ratio:3m < 1 / 10
            and neurocut:producer_expected_positives:3m - neurocut:producer_positives:3m > 20
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Producer {{ printf "%q" $labels.producer }} sends few or no positive labels.

      - alert: NeurocutLabelsInverted
        expr: |
          neurocut:producer_odds_ratio:3m > 4
            and neurocut:producer_positives:3m - neurocut:producer_expected_positives:3m > 20
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Producer {{ printf "%q" $labels.producer }} sends far more positive labels than usual.

      - alert: NeurocutLabelRunNearLimit
        expr: |
          max by (job, label) (neurocut_label_run_rows / (neurocut_label_run_limit > 0)) > 0.5 <= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $labels.label }} rows arrive, and batches may be refused. Run `neurocut guards show`.

      - alert: NeurocutLabelRunExceeded
        expr: max by (job, label) (neurocut_label_run_rows / (neurocut_label_run_limit > 0)) > 1
        labels: {severity: critical}
        annotations:
          summary: The model has learned more consecutive {{ $labels.label }} rows than its limit, so scores are biased.

      # The rules above see only applied rows. A stream stops at its first refusal.
      - alert: NeurocutLabelsRefused
        expr: sum by (job) (increase(neurocut_http_responses_total{code="label_run_exceeded"}[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Batches are refused for their labels, so a feed is not learned. Run `neurocut guards show`.

      - alert: NeurocutFeedLimitReached
        expr: |
          max by (job) (max_over_time(neurocut_feed_backlog[10m])) > 0
            or max by (job) (delta(neurocut_feed_discounted_rows[10m])) > 100
        labels: {severity: warning}
        annotations:
          summary: Batches of mostly one label were learned, or before cluster version 5 got a lower weight. Run `neurocut guards show`.

      - alert: NeurocutRequiredFieldSuspended
        expr: max by (job) (neurocut_suspended_fields) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A required field has been suspended for an hour. Scores without it may be wrong.

      - alert: NeurocutFeedStopped
        expr: |
          max_over_time(neurocut:producer_is_steady[6h]) == 1
            unless neurocut:producer_rows:3m > 0
            and on (job) neurocut_training_is_paused == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Producer {{ printf "%q" $labels.producer }} was steady, but now applies no rows.

      - alert: NeurocutInputsFilling
        expr: max by (job) (neurocut_used_input_ratio) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over a quarter of the inputs are in use, so many new values inherit the score of another.

      - alert: NeurocutTrainingPaused
        expr: max by (job) (neurocut_training_is_paused + neurocut_paused_producers) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Training has been paused for an hour, for some or all producers.

      - alert: NeurocutFieldMissing
        expr: |
          neurocut:present_values:3m + 20
            < 0.75 * (neurocut:present_share:6h offset 30m or neurocut:present_share:6h offset 3m)
              * on (job, operation) group_left neurocut:transactions:3m
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Field {{ printf "%q" $labels.field }} is absent from more {{ $labels.operation }} requests than usual.

      - alert: NeurocutScoresShifted
        expr: |
          (neurocut:score_odds_ratio:3m > 3 or neurocut:score_odds_ratio:3m < 1 / 3)
            and abs(neurocut:score_sum:3m - neurocut:expected_score_sum:3m) > 20
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The odds of the mean score have risen or fallen threefold. Run `neurocut status`.

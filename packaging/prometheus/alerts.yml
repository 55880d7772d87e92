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
            code=~"overloaded|unavailable|stale_version|outcome_unknown|internal"}[2m]))
            / sum by (job, route) (rate(neurocut_http_responses_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of {{ $labels.route }} requests are refused or fail.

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
          summary: Server {{ $labels.node }} is saturated, an outlier, or keeps leaving the view.

      - alert: NeurocutNoSpareReplica
        expr: max by (job) (neurocut_min_healthy_replicas < neurocut_replicas) <= 1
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

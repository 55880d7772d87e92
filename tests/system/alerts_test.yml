# Unit tests of the alert rules, for `promtool test rules`.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s

tests:
  - name: a cluster within every limit fires no alert
    interval: 1m
    input_series:
      - series: 'up{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_version_is_fresh{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_cluster_is_running{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_http_responses_total{job="neurocut", route="score", code="ok"}'
        values: 0+1000x60
      - series: 'neurocut_http_responses_total{job="neurocut", route="score", code="overloaded"}'
        values: 0+5x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="0.05"}'
        values: 0+995x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="0.1"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="+Inf"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="2"}'
        values: 0+995x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="5"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="+Inf"}'
        values: 0+1000x60
      - series: 'neurocut_node_is_healthy{job="neurocut", node="s1"}'
        values: 1x58 0x1
      - series: 'neurocut_server_is_slow{job="neurocut", node="s1"}'
        values: 0x58 1x1
      - series: 'neurocut_replicas{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_min_healthy_replicas{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_nodes{job="neurocut", role="controller", health="healthy"}'
        values: 4x60
      - series: 'neurocut_nodes{job="neurocut", role="controller", health="down"}'
        values: 1x60
      - series: 'neurocut_applied_rows_total{job="neurocut"}'
        values: 0+1000x60
      - series: 'neurocut_checkpoint_version{job="neurocut"}'
        values: 0+100x60
      - series: 'neurocut_log_loss{job="neurocut"}'
        values: 0.1x30 0.12x29
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1h
        exp_samples: []

  - name: a cluster beyond every limit fires every alert
    interval: 1m
    input_series:
      - series: 'up{job="neurocut"}'
        values: 0x60
      - series: 'neurocut_version_is_fresh{job="neurocut"}'
        values: 0x60
      - series: 'neurocut_cluster_is_running{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_http_responses_total{job="neurocut", route="score", code="ok"}'
        values: 0+1000x60
      - series: 'neurocut_http_responses_total{job="neurocut", route="score", code="overloaded"}'
        values: 0+20x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="0.05"}'
        values: 0+980x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="0.1"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="score", le="+Inf"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="2"}'
        values: 0+980x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="5"}'
        values: 0+1000x60
      - series: 'neurocut_http_latency_seconds_bucket{job="neurocut", route="train", le="+Inf"}'
        values: 0+1000x60
      - series: 'neurocut_node_is_healthy{job="neurocut", node="s1"}'
        values: 0x60
      - series: 'neurocut_server_is_slow{job="neurocut", node="s1"}'
        values: 1x60
      - series: 'neurocut_replicas{job="neurocut"}'
        values: 3x60
      - series: 'neurocut_min_healthy_replicas{job="neurocut"}'
        values: 1x60
      - series: 'neurocut_nodes{job="neurocut", role="controller", health="healthy"}'
        values: 3x60
      - series: 'neurocut_nodes{job="neurocut", role="controller", health="down"}'
        values: 2x60
      - series: 'neurocut_applied_rows_total{job="neurocut"}'
        values: 0+1000x60
      - series: 'neurocut_checkpoint_version{job="neurocut"}'
        values: 7x60
      - series: 'neurocut_log_loss{job="neurocut"}'
        values: 0.1x30 0.5x29
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="NeurocutGatewayUnreachable"}', value: 1}
          - {labels: '{alertname="NeurocutNotServing"}', value: 1}
          - {labels: '{alertname="NeurocutRequestsRefused"}', value: 1}
          - {labels: '{alertname="NeurocutScoreLatencyHigh"}', value: 1}
          - {labels: '{alertname="NeurocutTrainingSlow"}', value: 1}
          - {labels: '{alertname="NeurocutNodeUnhealthy"}', value: 1}
          - {labels: '{alertname="NeurocutServerSlow"}', value: 1}
          - {labels: '{alertname="NeurocutNoSpareReplica"}', value: 1}
          - {labels: '{alertname="NeurocutNoSpareController"}', value: 1}
          - {labels: '{alertname="NeurocutCheckpointStalled"}', value: 1}
          - {labels: '{alertname="NeurocutLossRising"}', value: 1}

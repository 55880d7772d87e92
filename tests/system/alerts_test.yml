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
      - series: 'neurocut_partition_replicas{job="neurocut", partition="0"}'
        values: 1x60
      - series: 'neurocut_partition_healthy_replicas{job="neurocut", partition="0"}'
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
      - series: 'neurocut_used_input_ratio{job="neurocut"}'
        values: 0.24x60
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
      # The smallest group is not the one that has lost servers.
      - series: 'neurocut_partition_replicas{job="neurocut", partition="0"}'
        values: 1x60
      - series: 'neurocut_partition_healthy_replicas{job="neurocut", partition="0"}'
        values: 1x60
      - series: 'neurocut_partition_replicas{job="neurocut", partition="1"}'
        values: 3x60
      - series: 'neurocut_partition_healthy_replicas{job="neurocut", partition="1"}'
        values: 1x60
      - series: 'neurocut_replicas{job="neurocut"}'
        values: 1x60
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
      - series: 'neurocut_used_input_ratio{job="neurocut"}'
        values: 0.26x60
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
          - {labels: '{alertname="NeurocutInputsFilling"}', value: 1}

  - name: healthy producers fire no alert at any time
    interval: 1m
    input_series:
      - series: 'neurocut_training_is_paused{job="neurocut"}'
        values: 0x60
      # A few trial scores precede the traffic.
      - series: 'neurocut_score_count{job="neurocut"}'
        values: 0 2x20 10000+10000x40
      - series: 'neurocut_score_sum{job="neurocut"}'
        values: 0 1x20 100+100x40
      # A change of coordinator restarts the counters.
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="restarted"}'
        values: 0+10000x39 stale 0+10000x19
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="restarted"}'
        values: 0+100x39 stale 0+100x19
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="only-negatives"}'
        values: 0+10000x60
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="only-negatives"}'
        values: 0x60
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="only-positives"}'
        values: 0+100x60
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="only-positives"}'
        values: 0+100x60
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="light"}'
        values: 0+100x60
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="light"}'
        values: 0+1x39 39x9 55+1x10
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="periodic"}'
        values: 100x14 200x14 300x14 400x15
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="file", producer="long-file"}'
        values: _x5 10000+10000x19 200000x35
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="file", producer="long-file"}'
        values: _x5 100+100x19 2000x35
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 1h
        exp_samples: []

  - name: a new producer fires even if it ends before its first scrape
    interval: 1m
    input_series:
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="old"}'
        values: 0+10000x60
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="old"}'
        values: 0+100x60
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="file", producer="zeros"}'
        values: _x40 20000x20
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="file", producer="zeros"}'
        values: _x40 0x20
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="inverted"}'
        values: _x40 100+100x20
      - series: 'neurocut_producer_positives_total{job="neurocut", kind="feed", producer="inverted"}'
        values: _x40 99+99x20
    promql_expr_test:
      - expr: max by (alertname, producer) (ALERTS{alertstate="firing"})
        eval_time: 42m
        exp_samples:
          - {labels: '{alertname="NeurocutLabelsAllZero", producer="zeros"}', value: 1}
          - {labels: '{alertname="NeurocutLabelsInverted", producer="inverted"}', value: 1}
    alert_rule_test:
      - alertname: NeurocutLabelsInverted
        eval_time: 1h
        exp_alerts:
          - exp_labels: {job: neurocut, kind: feed, producer: inverted, severity: critical}
            exp_annotations:
              summary: Producer "inverted" sends far more positive labels than usual.

  - name: a pause replaces the alert for a stopped feed
    interval: 1m
    input_series:
      - series: 'neurocut_producer_rows_total{job="neurocut", kind="feed", producer="ledger"}'
        values: 0+100x19 1900x70
      - series: 'neurocut_training_is_paused{job="neurocut"}'
        values: 0x19 1x70
      - series: 'neurocut_paused_producers{job="neurocut"}'
        values: 0x90
    promql_expr_test:
      - expr: max by (alertname) (max_over_time(ALERTS{alertstate="firing"}[90m]))
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="NeurocutTrainingPaused"}', value: 1}

  - name: a label run alerts near and beyond its limit, and never without one
    interval: 1m
    input_series:
      - series: 'neurocut_label_run_rows{job="neurocut", label="negative"}'
        values: 100x9 900x9 1100x60
      - series: 'neurocut_label_run_limit{job="neurocut", label="negative"}'
        values: 1000x80
      - series: 'neurocut_label_run_rows{job="neurocut", label="positive"}'
        values: 5000x80
      - series: 'neurocut_label_run_limit{job="neurocut", label="positive"}'
        values: 0x80
      - series: 'neurocut_suspended_fields{job="neurocut"}'
        values: 1x80
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 12m
      - expr: max by (alertname, label) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="NeurocutLabelRunNearLimit", label="negative"}', value: 1}
      - expr: max by (alertname, label) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="NeurocutLabelRunExceeded", label="negative"}', value: 1}
          - {labels: '{alertname="NeurocutRequiredFieldSuspended"}', value: 1}

  - name: the feed limit alerts while it takes weight, and not after a rollback
    interval: 1m
    input_series:
      - series: 'neurocut_feed_discounted_rows{job="neurocut"}'
        values: 5x10 500x20 5x20
    promql_expr_test:
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="NeurocutFeedLimitReached"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 35m

  - name: the feed limit alerts for ten minutes after a backlog
    interval: 1m
    input_series:
      - series: 'neurocut_feed_backlog{job="neurocut"}'
        values: 0x10 1 0x30
    promql_expr_test:
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="NeurocutFeedLimitReached"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 25m

  - name: each refusal for labels alerts for ten minutes, also the first
    interval: 1m
    input_series:
      - series: 'neurocut_http_responses_total{job="neurocut", route="train", code="label_run_exceeded"}'
        values: 0x10 1x30 2x30
    promql_expr_test:
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="NeurocutLabelsRefused"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 25m
      - expr: max by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="NeurocutLabelsRefused"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 60m

  - name: abandoned scores alert, and abandoned probes, which need no token, do not
    interval: 1m
    input_series:
      - series: 'neurocut_http_responses_total{job="neurocut", route="infer", code="ok"}'
        values: 0+1000x10
      - series: 'neurocut_http_responses_total{job="neurocut", route="infer", code="cancelled"}'
        values: 0+20x10
      - series: 'neurocut_http_responses_total{job="neurocut", route="ready", code="cancelled"}'
        values: 0+20x10
    promql_expr_test:
      - expr: max by (alertname, route) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="NeurocutRequestsRefused", route="infer"}', value: 1}

# `make test-alerts` runs this with promtool, at Prometheus's default interval of 1m.
rule_files: [alerts.yml]
tests:
  - name: rates are computed from one sample a minute
    interval: 61s # Real scrapes do not coincide with the evaluations.
    input_series:
      - {series: 'sunreach_write_duration_seconds_bucket{instance="a", le="0.1"}', values: 0+10x20}
      - {series: 'sunreach_write_duration_seconds_bucket{instance="a", le="1"}', values: 0+100x20}
      - {series: 'sunreach_write_duration_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x20}
      - {series: 'sunreach_shed_total{instance="a", shard="europe/0"}', values: 0+5x20}
      - {series: 'sunreach_node_shed_total{instance="a"}', values: 0+5x20}
      - {series: 'sunreach_node_shed_total{instance="b"}', values: 0 5+0x20}
      - {series: 'sunreach_disk_stalled{instance="a"}', values: 0x8 1 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SunreachWriteLatencyHigh", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachShedding", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachNodeOverloaded", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachDiskStalled", instance="a"}', value: 1}

  - name: the shards of a dead cell stay unavailable, and a shard that has moved does not
    interval: 1m
    input_series:
      - {series: 'sunreach_replica_leader{instance="a", shard="europe/0"}', values: 1x3 stale}
      - {series: 'sunreach_replica_leader{instance="a", shard="europe/1"}', values: 1x3 stale}
      - {series: 'sunreach_replica_leader{instance="b", shard="europe/1"}', values: _x3 1x200}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: [{labels: '{alertname="SunreachShardUnavailable", shard="europe/0"}', value: 1}]

  - name: a disk that fills up is reported before writes are refused
    interval: 1m
    input_series:
      - {series: 'sunreach_disk_available_bytes{instance="a"}', values: 150+0x20}
      - {series: 'sunreach_disk_available_bytes{instance="b"}', values: 900+0x20}
      - {series: 'sunreach_disk_available_bytes{instance="c"}', values: 1+0x20}
      - {series: 'sunreach_disk_size_bytes{instance="a"}', values: 1000+0x20}
      - {series: 'sunreach_disk_size_bytes{instance="b"}', values: 1000+0x20}
      - {series: 'sunreach_disk_nearly_full{instance="c"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SunreachDiskSpaceLow", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachDiskNearlyFull", instance="c"}', value: 1}

  - name: each remaining alert fires on its condition
    interval: 1m
    input_series:
      - {series: 'sunreach_unbalanced_assets{shard="europe/0"}', values: 1+0x20}
      - {series: 'sunreach_replica_blocked{shard="europe/0"}', values: 1+0x20}
      - {series: 'sunreach_replica_halted{shard="europe/0"}', values: 1+0x20}
      - {series: 'sunreach_replica_ready{shard="europe/0"}', values: 0+0x20}
      - {series: 'up{job="sunreach"}', values: 0+0x20}
      - {series: 'sunreach_link_reachable{destination="oceania"}', values: 0+0x20}
      - {series: 'sunreach_outbox_messages{destination="oceania"}', values: 200000+0x20}
      - {series: sunreach_node_slow, values: 1+0x20}
      - {series: sunreach_clock_skewed, values: 1+0x20}
      - {series: sunreach_timestamp_lead_seconds, values: 2+0x20}
      - {series: sunreach_replica_retention_delay_seconds, values: 4000+0x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 11}]

  - name: a failed replica and a recovered panic are reported
    interval: 1m
    input_series:
      - {series: 'sunreach_replica_failed{instance="a", shard="europe/0"}', values: 0 1+0x5}
      - {series: 'sunreach_panics_total{instance="a"}', values: 0 1+0x5}
      - {series: 'sunreach_panics_total{instance="b"}', values: 0+0x6}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="SunreachReplicaFailed", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachPanics", instance="a"}', value: 1}

  - name: a demotion is reported once per shard, unless the node returns soon
    interval: 1m
    input_series:
      - {series: 'sunreach_replica_demoted_nodes{instance="a", shard="europe/0"}', values: 1+0x20}
      - {series: 'sunreach_replica_demoted_nodes{instance="b", shard="europe/0"}', values: 1+0x20}
      - {series: 'sunreach_replica_demoted_nodes{instance="a", shard="europe/1"}', values: 1+0x5 0+0x15}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SunreachNodeDemoted", shard="europe/0"}', value: 1}]

  - name: the archive alerts name a lagging node, one that has found a loss, one without the settings and one that bypasses a standby
    interval: 1m
    input_series:
      - {series: 'sunreach_archive_enabled{instance="a"}', values: 1+0x20}
      - {series: 'sunreach_archive_enabled{instance="b"}', values: 1+0x20}
      - {series: 'sunreach_archive_enabled{instance="c"}', values: 0+0x20}
      - {series: 'sunreach_standby_bypassed{instance="a"}', values: 1+0x20}
      - {series: 'sunreach_standby_enabled{instance="a"}', values: 1+0x20}
      - {series: 'sunreach_standby_enabled{instance="b"}', values: 0x20}
      - {series: 'sunreach_archive_lag_seconds{instance="a"}', values: 1+0x20}
      - {series: 'sunreach_archive_lag_seconds{instance="b"}', values: 0+60x20}
      - {series: 'sunreach_archive_unrestorable_shards{instance="a"}', values: 0x13 1 0x6}
      - {series: 'sunreach_archive_unrestorable_shards{instance="b"}', values: 0x12 1x7}
      - {series: 'sunreach_archive_losses_total{instance="a"}', values: 0x13 1x6}
      - {series: 'sunreach_archive_losses_total{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SunreachArchiveUnrestorable", instance="b"}', value: 1}
          - {labels: '{alertname="SunreachArchiveDamaged", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachStandbyBypassed", instance="a"}', value: 1}
          - {labels: '{alertname="SunreachStandbyBypassed", instance="b"}', value: 1}
          - {labels: '{alertname="SunreachArchiveLagging", instance="b"}', value: 1}
          - {labels: '{alertname="SunreachArchiveIncomplete", instance="c"}', value: 1}

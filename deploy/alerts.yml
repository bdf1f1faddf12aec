# Prometheus alert rules. They expect a scrape job named "sunreach".
# Each range holds several samples at the default scrape interval of 1m.
# docs/monitoring.md has a runbook under each alert's name.
groups:
  - name: sunreach
    rules:
      - alert: SunreachConservationViolated
        expr: sunreach_unbalanced_assets > 0
        labels: {severity: page}
        annotations: {summary: "The totals of shard {{ $labels.shard }} on {{ $labels.instance }} do not balance."}

      - alert: SunreachShardUnavailable
        # The series of a dead cell end, so the shards are those that were seen in the last day.
        expr: group by (shard) (last_over_time(sunreach_replica_leader[1d])) unless on (shard) sunreach_replica_leader == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} has no leader."}

      - alert: SunreachReplicaBlocked
        expr: sunreach_replica_blocked == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} waits for a peer before it may vote."}

      - alert: SunreachShardHalted
        expr: sunreach_replica_halted == 1
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} has lost entries that other shards depend on, and has stopped."}

      - alert: SunreachReplicaFailed
        expr: sunreach_replica_failed == 1
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} has stopped on {{ $labels.instance }} after a panic."}

      - alert: SunreachPanics
        expr: increase(sunreach_panics_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has recovered from a panic."}

      - alert: SunreachNodeDown
        expr: up{job="sunreach"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: SunreachRegionUnreachable
        expr: max by (destination) (1 - sunreach_link_reachable) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Region {{ $labels.destination }} is unreachable from at least one node."}

      - alert: SunreachBacklogHigh
        expr: sum by (destination) (sunreach_outbox_messages) > 100000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} messages wait for region {{ $labels.destination }}."}

      - alert: SunreachWriteLatencyHigh
        expr: histogram_quantile(0.99, irate(sunreach_write_duration_seconds_bucket[4m])) > 0.15
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The write p99 on {{ $labels.instance }} is above 150 ms."}

      - alert: SunreachShedding
        expr: irate(sunreach_shed_total[4m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} refuses requests as overloaded."}

      - alert: SunreachNodeOverloaded
        expr: irate(sunreach_node_shed_total[4m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is over capacity and refuses requests."}

      - alert: SunreachNodeDemoted
        expr: max by (shard) (sunreach_replica_demoted_nodes) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} has demoted a silent node, and has one voter less."}

      - alert: SunreachReplicaNotReady
        expr: sunreach_replica_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} has not caught up."}

      - alert: SunreachDiskStalled
        expr: max_over_time(sunreach_disk_stalled[4m]) == 1
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} stalled."}

      - alert: SunreachDiskSpaceLow
        expr: sunreach_disk_available_bytes / sunreach_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Less than a fifth of the disk of {{ $labels.instance }} is free."}

      - alert: SunreachDiskNearlyFull
        expr: sunreach_disk_nearly_full == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has no disk space for further writes."}

      - alert: SunreachArchiveLagging
        expr: sunreach_archive_lag_seconds > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive lacks the last {{ $value | humanizeDuration }} of a shard that {{ $labels.instance }} leads."}

      - alert: SunreachArchiveUnrestorable
        expr: sunreach_archive_unrestorable_shards > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive cannot restore the latest state of {{ $value }} shards that {{ $labels.instance }} leads."}

      - alert: SunreachArchiveDamaged
        expr: increase(sunreach_archive_losses_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found a missing or damaged object, or a gap, in the archive."}

      - alert: SunreachArchiveIncomplete
        expr: sunreach_archive_enabled == 0 and on () max(sunreach_archive_enabled) == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has no archive, although other nodes do."}

      - alert: SunreachStandbyBypassed
        expr: sunreach_standby_bypassed == 1 or (sunreach_standby_enabled == 0 and on () max(sunreach_standby_enabled) == 1)
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The messages of {{ $labels.instance }} bypass a standby, so its cell may not be restorable alone."}

      - alert: SunreachNodeSlow
        expr: sunreach_node_slow == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is slow, stalling or disconnected, and leads no shard."}

      - alert: SunreachClockSkewed
        expr: sunreach_clock_skewed == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} disagrees with its cell."}

      - alert: SunreachTimestampsAhead
        expr: max(sunreach_timestamp_lead_seconds) > 1 or max(sunreach_replica_time_lead_seconds) > 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The clocks of a whole cell are or were fast."}

      - alert: SunreachRetentionDelayed
        expr: max(sunreach_replica_retention_delay_seconds) > 3600
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Key expiry and pruning wait for a confirmation of the time."}

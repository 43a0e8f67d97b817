# Every server reports every run, so the rules take the maximum over a job's servers. Give each cluster its own job,
# with a name that starts with "outstep".
groups:
  - name: outstep-runs
    rules:
      - alert: OutstepRunPaused
        expr: max by (job, run) (outstep_run_state{state="paused"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Run {{ $labels.run }} is paused; outstep status shows the reason."
      # The saved steps survive a failover, unlike the stalled time.
      - alert: OutstepRunStalled
        expr: |
          max by (job, run) (changes(outstep_run_saved_steps[5m])) == 0
          and max by (job, run) (outstep_run_state{state="running"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Run {{ $labels.run }} saves no step; outstep status shows what it waits for."
      # Rejections are left out, because admission control causes some to find a limit.
      - alert: OutstepCallsFailing
        expr: |
          max by (job, run) (sum without (cause) (rate(outstep_run_failed_calls_total{cause!="rejected"}[5m])))
          > 0.05 * max by (job, run) (rate(outstep_run_succeeded_calls_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Run {{ $labels.run }} has more than 5 failed calls for 100 successful ones."
      - alert: OutstepCallsLost
        expr: |
          max by (job, run) (rate(outstep_run_repeated_calls_total{cause="lost"}[5m]))
          > 0.01 * max by (job, run) (rate(outstep_run_succeeded_calls_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Run {{ $labels.run }} repeats more than 1% of its calls because workers are lost."
      - alert: OutstepEndpointFailing
        expr: |
          max by (job, run) (outstep_run_failing_endpoints) > 0
          and max by (job, run) (outstep_run_state{state="running"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A model server of run {{ $labels.run }} fails or is silent."
      - alert: OutstepBudgetNearlySpent
        expr: |
          max by (job, run, name) (outstep_run_usage / outstep_run_budget) > 0.9
          and on (job, run) outstep_run_state{state="running"} == 1
        labels: {severity: warning}
        annotations:
          summary: "Run {{ $labels.run }} has used more than 90% of its {{ $labels.name }} budget."
  - name: outstep-cluster
    rules:
      - alert: OutstepRunsUnreadable
        expr: count by (job) (up{job=~"outstep.*"}) unless max by (job) (outstep_runs_readable) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No server can read the runs, so their alerts may not fire; see outstep cluster status."
      - alert: OutstepClusterDegraded
        expr: max by (job) (outstep_cluster_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A server is down or a shard lacks redundancy; see outstep cluster status."
      - alert: OutstepServerNotScraped
        expr: up{job=~"outstep.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: OutstepDiskNearlyFull
        expr: |
          outstep_disk_free_bytes < 0.1 * outstep_disk_size_bytes
          or predict_linear(outstep_disk_free_bytes[1h], 4 * 3600) < 2 ^ 30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will have less than 1 GiB in 4 hours."
      # A repair usually ends between two scrapes. The other terms cover corruption found before a process's first.
      - alert: OutstepCorruptionFound
        expr: |
          increase(outstep_cluster_corruptions_total[1h]) > 0
          or (outstep_cluster_corruptions_total > 0 unless outstep_cluster_corruptions_total offset 1h)
          or (outstep_cluster_corruptions_total > 0 and ignoring (server) time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has found corrupt data; check its disk and memory."
      - alert: OutstepCorruptionNotRepaired
        expr: max by (job) (outstep_cluster_corrupt_replicas + outstep_cluster_conflicting_shards) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "A replica stays corrupt; replace no server before you have read outstep cluster status."
      - alert: OutstepScrubOverdue
        expr: time() - max by (job) (outstep_cluster_scrub_timestamp_seconds) > 4 * 86400
        for: 3d
        labels: {severity: warning}
        annotations:
          summary: "Some replica has not been scrubbed for days; run outstep cluster scrub."
      - alert: OutstepArchiveBehind
        expr: min by (job) (outstep_cluster_archive_age_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks steps that were saved over a minute ago; read outstep cluster status."

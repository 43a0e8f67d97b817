# Samples are 1 minute apart. Each test lists all firing alerts, so it also shows that no other rule fires.
rule_files: [alerts.yaml]
tests:
  - name: a pause alerts once for all servers, is no stall, and ends with the run
    interval: 1m
    input_series:
      - {series: 'outstep_run_state{instance="1",run="a",state="paused"}', values: 0+0x4 1+0x20 stale}
      - {series: 'outstep_run_state{instance="2",run="a",state="paused"}', values: 0+0x4 1+0x20 stale}
      - {series: 'outstep_run_state{instance="1",run="a",state="running"}', values: 1+0x4 0+0x20 stale}
      - {series: 'outstep_run_saved_steps{instance="1",run="a"}', values: 0+1x4 5+0x20 stale}
    promql_expr_test:
      - {expr: &firing 'sum without (alertstate, severity) (ALERTS{alertstate="firing"})', eval_time: 4m}
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="OutstepRunPaused",run="a"}', value: 1}]
      - {expr: *firing, eval_time: 27m}

  - name: only a run without new steps is stalled
    interval: 1m
    input_series:
      - {series: 'outstep_run_state{run="a",state="running"}', values: 1+0x20}
      - {series: 'outstep_run_saved_steps{run="a"}', values: 0+1x5 5+0x15}
      - {series: 'outstep_run_state{run="b",state="running"}', values: 1+0x20}
      - {series: 'outstep_run_saved_steps{run="b"}', values: 0+1x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m}
      - expr: *firing
        eval_time: 16m
        exp_samples: [{labels: '{alertname="OutstepRunStalled",run="a"}', value: 1}]

  - name: failures and losses alert across a failover, and rejections do not
    interval: 1m
    input_series:
      - {series: 'outstep_run_succeeded_calls_total{run="a"}', values: 0+100x9 stale 0+100x9}
      - {series: 'outstep_run_failed_calls_total{run="a",cause="failed"}', values: 0+3x9 stale 0+3x9}
      - {series: 'outstep_run_failed_calls_total{run="a",cause="invalid"}', values: 0+3x9 stale 0+3x9}
      - {series: 'outstep_run_repeated_calls_total{run="a",cause="lost"}', values: 0+2x9 stale 0+2x9}
      - {series: 'outstep_run_succeeded_calls_total{run="b"}', values: 0+100x20}
      - {series: 'outstep_run_failed_calls_total{instance="1",run="b",cause="failed"}', values: 0+4x20}
      - {series: 'outstep_run_failed_calls_total{instance="2",run="b",cause="failed"}', values: 0+4x20}
      - {series: 'outstep_run_failed_calls_total{instance="1",run="b",cause="rejected"}', values: 0+50x20}
      - {series: 'outstep_run_repeated_calls_total{run="b",cause="hedge"}', values: 0+10x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="OutstepCallsFailing",run="a"}', value: 1}
          - {labels: '{alertname="OutstepCallsLost",run="a"}', value: 1}

  - name: budgets and endpoints alert only while the run is running
    interval: 1m
    input_series:
      - {series: 'outstep_run_state{run="a",state="running"}', values: 1+0x12 0+0x5}
      - {series: 'outstep_run_failing_endpoints{run="a"}', values: 1+0x20}
      - {series: 'outstep_run_usage{run="a",name="calls"}', values: 500+0x20}
      - {series: 'outstep_run_usage{run="a",name="tokens"}', values: 80+1x20}
      - {series: 'outstep_run_budget{run="a",name="tokens"}', values: 100+0x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="OutstepBudgetNearlySpent",run="a",name="tokens"}', value: 1}
          - {labels: '{alertname="OutstepEndpointFailing",run="a"}', value: 1}
      - {expr: *firing, eval_time: 14m}

  - name: one lost server degrades the cluster, and two or all make the runs unreadable
    interval: 1m
    input_series:
      - {series: 'up{job="outstep",instance="1"}', values: 1+0x15 0+0x10}
      - {series: 'outstep_cluster_problems{job="outstep",instance="1"}', values: 0 2+0x14 stale}
      - {series: 'outstep_runs_readable{job="outstep",instance="1"}', values: 1 0 1+0x7 0+0x5 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - expr: *firing
        eval_time: 8m
        exp_samples: [{labels: '{alertname="OutstepClusterDegraded",job="outstep"}', value: 1}]
      - expr: *firing
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="OutstepClusterDegraded",job="outstep"}', value: 1}
          - {labels: '{alertname="OutstepRunsUnreadable",job="outstep"}', value: 1}
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="OutstepRunsUnreadable",job="outstep"}', value: 1}
          - {labels: '{alertname="OutstepServerNotScraped",job="outstep",instance="1"}', value: 1}

  - name: a disk alerts if it is nearly full or fills quickly
    interval: 1m
    input_series:
      - {series: 'outstep_disk_free_bytes{instance="full"}', values: 9e9+0x30}
      - {series: 'outstep_disk_size_bytes{instance="full"}', values: 1e11+0x30}
      - {series: 'outstep_disk_free_bytes{instance="fast"}', values: 9e10-1e9x30}
      - {series: 'outstep_disk_size_bytes{instance="fast"}', values: 1e11+0x30}
      - {series: 'outstep_disk_free_bytes{instance="slow"}', values: 9e10-1e8x30}
      - {series: 'outstep_disk_size_bytes{instance="slow"}', values: 1e11+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="OutstepDiskNearlyFull",instance="full"}', value: 1}
          - {labels: '{alertname="OutstepDiskNearlyFull",instance="fast"}', value: 1}

  - name: repaired corruption warns for an hour, even if it precedes the first scrape
    interval: 1m
    input_series:
      - {series: 'outstep_cluster_corruptions_total{server="1"}', values: 0+0x90}
      - {series: 'outstep_cluster_corruptions_total{server="2"}', values: 0+0x4 1+0x85}
      - {series: 'outstep_cluster_corruptions_total{server="3"}', values: 1+0x90}
      - {series: 'outstep_cluster_corrupt_replicas', values: 0+0x4 1+0x5 0+0x80}
      - {series: 'outstep_cluster_conflicting_shards', values: 0+0x90}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="OutstepCorruptionFound",server="2"}', value: 1}
          - {labels: '{alertname="OutstepCorruptionFound",server="3"}', value: 1}
      - {expr: *firing, eval_time: 70m}

  - name: corruption that a restart finds warns, even if the counter had that value before
    interval: 1m
    input_series:
      - {series: 'outstep_cluster_corruptions_total{instance="a",server="1"}', values: 1+0x90}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0+0x79 4800+0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 70m}
      - expr: *firing
        eval_time: 85m
        exp_samples:
          - {labels: '{alertname="OutstepCorruptionFound",instance="a",server="1"}', value: 1}

  - name: a lasting corrupt replica or conflict is critical
    interval: 1m
    input_series:
      - {series: 'outstep_cluster_corrupt_replicas{job="a"}', values: 1+0x20}
      - {series: 'outstep_cluster_conflicting_shards{job="a"}', values: 0+0x20}
      - {series: 'outstep_cluster_corrupt_replicas{job="b"}', values: 0+0x20}
      - {series: 'outstep_cluster_conflicting_shards{job="b"}', values: 1+0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="OutstepCorruptionNotRepaired",job="a"}', value: 1}
          - {labels: '{alertname="OutstepCorruptionNotRepaired",job="b"}', value: 1}

  - name: a scrub is overdue after a week
    interval: 4m
    input_series:
      - {series: 'outstep_cluster_scrub_timestamp_seconds{job="stuck"}', values: 60+0x2600}
      - {series: 'outstep_cluster_scrub_timestamp_seconds{job="current"}', values: 0+240x2600}
    promql_expr_test:
      - {expr: *firing, eval_time: 6d23h}
      - expr: *firing
        eval_time: 7d1h
        exp_samples: [{labels: '{alertname="OutstepScrubOverdue",job="stuck"}', value: 1}]

  - name: the archive is behind unless only one server has lost track of it
    interval: 1m
    input_series:
      - {series: 'outstep_cluster_archive_age_seconds{job="stuck",instance="a"}', values: 10+60x10}
      - {series: 'outstep_cluster_archive_age_seconds{job="current",instance="a"}', values: 20+0x10}
      - {series: 'outstep_cluster_archive_age_seconds{job="current",instance="b"}', values: 10+60x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m}
      - expr: *firing
        eval_time: 7m
        exp_samples: [{labels: '{alertname="OutstepArchiveBehind",job="stuck"}', value: 1}]

# For `promtool test rules`. Each case lists all the alerts that fire, so one that should not would show too.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 5s
tests:
  - name: an ordinary failover is quiet
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x5 stale}
      - {series: 'ccr_workload_term{host="b", workload="book"}', values: _x7 2x60}
      - {series: 'ccr_primary_term{host="b", workload="book"}', values: _x7 2x60}
      - {series: 'ccr_primary_state{host="b", workload="book"}', values: _x7 1 2x5 3x54}
      - {series: 'ccr_workload_term{gateway="g", workload="book"}', values: 1x6 2x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []

  - name: a workload that only a gateway still knows is down
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x5 stale}
      - {series: 'ccr_workload_term{gateway="g", workload="book"}', values: 1x60}
      - {series: 'ccr_gateway_connected{gateway="g", workload="book"}', values: 1x5 0x55}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CcrWorkloadDown"}', value: 1}
    alert_rule_test:
      - alertname: CcrWorkloadDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, workload: book}
            exp_annotations: {summary: "book is down: no primary reports"}

  - name: a workload stays down once all who know it are dead, but one that is deleted does not
    interval: 5s
    input_series:
      - {series: 'up{job="ccr", instance="host"}', values: 1x5 0x195}
      - {series: 'up{job="ccr", instance="gateway"}', values: 1x20 0x180}
      - {series: 'up{job="ccr", instance="notary"}', values: 1x200}
      - {series: 'ccr_workload_term{job="ccr", instance="host", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_workload_term{job="ccr", instance="gateway", workload="book"}', values: 1x20 stale}
      - {series: 'ccr_workload_term{job="ccr", instance="host", workload="deleted"}', values: 1x5 stale}
      - {series: 'ccr_workload_term{job="ccr", instance="gateway", workload="deleted"}', values: 1x12 stale}
    alert_rule_test:
      - alertname: CcrWorkloadDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, workload: book}
            exp_annotations: {summary: "book is down: no primary reports"}

  - name: a deposed primary that says protected is not believed
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x60}
      - {series: 'ccr_workload_term{gateway="g", workload="book"}', values: 2x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrWorkloadDown"}', value: 1}

  - name: a deposed primary that holds raises nothing
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_workload_term{host="b", workload="book"}', values: 2x60}
      - {series: 'ccr_primary_term{host="b", workload="book"}', values: 2x60}
      - {series: 'ccr_primary_state{host="b", workload="book"}', values: 3x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []

  - name: a namesake in another cluster hides nothing
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{cluster="x", host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{cluster="x", host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{cluster="x", host="a", workload="book"}', values: 3x60}
      - {series: 'ccr_workload_term{cluster="y", workload="book"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrWorkloadDown"}', value: 1}

  - name: a deleted workload is not down
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x5 stale}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x5 stale}
      - {series: 'ccr_workload_term{gateway="g", workload="book"}', values: 1x6 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []

  - name: holding, and then unprotected
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 1x10 2x50}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="CcrWorkloadHolding"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="CcrWorkloadUnprotected"}', value: 1}

  - name: lags of a moment, which a scrape catches once a minute
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x70}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x70}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x10 2 3x10 2 3x10 2 3x10 2 3x10 2 3x10}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertstate="firing"}[6m]))
        eval_time: 350s
        exp_samples: []

  - name: protection that comes and goes
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x2 2x2 3x2 2x2 3x2 2x2 3x2 2x2 3x2 2x2 3x2 2x2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="CcrWorkloadUnsteady"}', value: 1}

  - name: a throttled guest that then crashes and fails over
    interval: 5s
    input_series:
      - {series: 'ccr_primary_throttled{workload="book"}', values: 1x30 0x60}
      - {series: 'ccr_primary_guest_crashes_total{host="a", workload="book"}', values: 0x40 stale}
      - {series: 'ccr_primary_guest_crashes_total{host="b", workload="book"}', values: _x42 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CcrGuestThrottled"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CcrGuestCrashed"}', value: 1}

  - name: a guest that crashed before the first sample, and one that crashed long ago
    interval: 5s
    input_series:
      - {series: 'ccr_host_guest_crashed{host="a", workload="book"}', values: 1x20}
      - {series: 'ccr_primary_guest_crashes_total{host="a", workload="book"}', values: 2x20}
      - {series: 'ccr_host_guest_crashed{host="a", workload="old"}', values: 0x20}
      - {series: 'ccr_primary_guest_crashes_total{host="a", workload="old"}', values: 2x20}
    promql_expr_test:
      - expr: count by (alertname, workload) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrGuestCrashed", workload="book"}', value: 1}

  - name: a link fills, beside one of unknown capacity
    interval: 5s
    input_series:
      - {series: 'ccr_host_link_used_bytes_per_second{host="a"}', values: 70x24 90x60}
      - {series: 'ccr_host_link_capacity_bytes_per_second{host="a"}', values: 100x84}
      - {series: 'ccr_host_link_used_bytes_per_second{host="b"}', values: 90x84}
      - {series: 'ccr_host_link_capacity_bytes_per_second{host="b"}', values: 0x84}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CcrLinkNearlyFull"}', value: 1}
    alert_rule_test:
      - alertname: CcrLinkNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, host: a}
            exp_annotations: {summary: The link to a is 90% full}

  - name: witnesses fill a disk
    interval: 5s
    input_series:
      - {series: 'ccr_host_disk_used_bytes{host="a"}', values: 80000000000x24 90000000000x60}
      - {series: 'ccr_host_disk_capacity_bytes{host="a"}', values: 100000000000x84}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CcrDiskNearlyFull"}', value: 1}

  - name: something else fills a disk
    interval: 5s
    input_series:
      - {series: 'ccr_host_disk_used_bytes{host="a"}', values: 0x84}
      - {series: 'ccr_host_disk_capacity_bytes{host="a"}', values: 100000000000x24 1000000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CcrDiskNearlyFull"}', value: 1}

  - name: trouble in hosts and gateways
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="book"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="book"}', values: 3x60}
      - {series: 'ccr_host_stuck_copies{host="a"}', values: 0x12 1x48}
      - {series: 'ccr_host_notary_failing{host="a"}', values: 0x12 1x48}
      - {series: 'ccr_registered{host="a"}', values: 1x12 0x48}
      - {series: 'ccr_gateway_listening{gateway="g", workload="book"}', values: 1x12 0x48}
      - {series: 'ccr_gateway_connected{gateway="g", workload="book"}', values: 1x12 0x48}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CcrCopyStuck"}', value: 1}
          - {labels: '{alertname="CcrNotaryFailing"}', value: 1}
          - {labels: '{alertname="CcrEtcdUnreachable"}', value: 1}
          - {labels: '{alertname="CcrPortNotServed"}', value: 1}
          - {labels: '{alertname="CcrGatewayCutOff"}', value: 1}

  - name: one process stops, and then the last
    interval: 5s
    input_series:
      - {series: 'up{job="ccr", instance="a"}', values: 1x12 0x48}
      - {series: 'up{job="ccr", instance="b"}', values: 1x30 0x30}
      - {series: 'up{job="other", instance="c"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CcrProcessDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 175s
        exp_samples:
          - {labels: '{alertname="CcrProcessDown"}', value: 1}
          - {labels: '{alertname="CcrClusterSilent"}', value: 1}

  - name: a wait that lasts, and one that falls between two scrapes
    interval: 5s
    input_series:
      - {series: 'ccr_primary_long_wait_seconds{host="a", workload="book", stage="guest"}', values: 0x5 3x30 0x25}
      - {series: 'ccr_primary_long_waits_total{host="a", workload="book", stage="guest"}', values: 0x5 1x56}
      - {series: 'ccr_primary_long_wait_seconds{host="a", workload="book", stage="gateway"}', values: 0x62}
      - {series: 'ccr_primary_long_waits_total{host="a", workload="book", stage="gateway"}', values: 0x45 1x16}
    promql_expr_test:
      - expr: count by (alertname, stage) (ALERTS{alertstate="firing"})
        eval_time: 20s
        exp_samples: []
      - expr: count by (alertname, stage) (ALERTS{alertstate="firing"})
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="CcrInputWaits", stage="guest"}', value: 1}
      - expr: count by (alertname, stage) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="CcrInputWaits", stage="gateway"}', value: 1}
      - expr: count by (alertname, stage) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []

  - name: an archive that falls behind
    interval: 5s
    input_series:
      - {series: 'ccr_primary_late_archives{host="a", workload="book"}', values: 0x11 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50s
        exp_samples: []
      - expr: count by (alertname, workload) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrArchiveLags", workload="book"}', value: 1}

  - name: files that fill their room, beside a guest that has none
    interval: 5s
    input_series:
      - {series: 'ccr_primary_files_used_bytes{host="a", workload="desk"}', values: 79x11 81x11}
      - {series: 'ccr_primary_files_capacity_bytes{host="a", workload="desk"}', values: 100x23}
      - {series: 'ccr_primary_files_used_bytes{host="a", workload="book"}', values: 0x23}
      - {series: 'ccr_primary_files_capacity_bytes{host="a", workload="book"}', values: 0x23}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50s
        exp_samples: []
      - expr: count by (alertname, workload) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrFilesNearlyFull", workload="desk"}', value: 1}

  - name: a heap that fills, and a host that is refused descriptors
    interval: 5s
    input_series:
      - {series: 'ccr_primary_heap_used_bytes{host="a", workload="book"}', values: 79x11 81x200}
      - {series: 'ccr_primary_heap_capacity_bytes{host="a", workload="book"}', values: 100x23 200x188}
      - {series: 'ccr_shortages_total{host="a", resource="descriptors"}', values: 0x29 3x182}
      - {series: 'ccr_shortages_total{host="a", resource="threads"}', values: 0x212}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="CcrHeapNearlyFull"}', value: 1}
      - expr: count by (alertname, resource) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="CcrShortage", resource="descriptors"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: protected workloads whose clients are not served
    interval: 5s
    input_series:
      - {series: 'ccr_workload_term{host="a", workload="alone"}', values: 1x60}
      - {series: 'ccr_primary_term{host="a", workload="alone"}', values: 1x60}
      - {series: 'ccr_primary_state{host="a", workload="alone"}', values: 3x60}
      - {series: 'ccr_primary_gateways{host="a", workload="alone"}', values: 1x11 0x48}
      - {series: 'ccr_gateway_draining{gateway="g", workload="shut"}', values: 1x60}
      - {series: 'ccr_gateway_draining{gateway="h", workload="shut"}', values: 0x11 1x48}
      - {series: 'ccr_gateway_refused_total{gateway="g", workload="full"}', values: 4x11 5+1x48}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55s
        exp_samples: []
      - expr: count by (alertname, workload) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CcrNoGateway", workload="alone"}', value: 1}
          - {labels: '{alertname="CcrNoGateway", workload="shut"}', value: 1}
          - {labels: '{alertname="CcrClientsRefused", workload="full"}', value: 1}

# Prometheus rules for ccr. Scrape every host and gateway, in jobs whose names start with "ccr". If one
# Prometheus watches several clusters, give their targets a `cluster` label.
groups:
  - name: ccr
    interval: 5s
    rules:
      # The daemons that know of a workload. If the last of them stop answering, they stay here until they are back.
      - record: ccr:workload_known
        expr: |
          ccr_workload_term
          or (ccr:workload_known and on (cluster, job, instance) up == 0 unless on (cluster, workload) ccr_workload_term)

      # 0 down, 1 holding, 2 unprotected, 3 protected. Only a primary in the newest term is believed. A
      # workload that a replica or a gateway knows of, and that has no such primary, is down.
      - record: ccr:workload_state
        expr: |
          min by (cluster, workload) (
            ccr_primary_state and (
              ccr_primary_term == on (cluster, workload) group_left max by (cluster, workload) (ccr_workload_term)
            )
          )
          or 0 * max by (cluster, workload) (ccr:workload_known)

      - alert: CcrWorkloadDown
        expr: ccr:workload_state == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.workload }} is down: no primary reports"}

      - alert: CcrWorkloadHolding
        expr: ccr:workload_state == 1
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.workload }} is holding its replies"}

      - alert: CcrWorkloadUnprotected
        expr: ccr:workload_state == 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.workload }} would not fail over unnoticed"}

      - alert: CcrWorkloadUnsteady
        expr: |
          avg_over_time((ccr:workload_state < bool 3)[10m:5s]) > 0.2
          and changes(ccr:workload_state[10m]) > 6
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.workload }} keeps losing its protection"}

      # The gauge covers a spell that lasts, and the counter one that fell between two scrapes.
      - alert: CcrInputWaits
        expr: |
          max by (cluster, workload, stage) (
            ccr_primary_long_wait_seconds > 1 or increase(ccr_primary_long_waits_total[1m]) > 0
          )
        labels: {severity: warning}
        annotations: {summary: "Clients of {{ $labels.workload }} wait over a second for the {{ $labels.stage }}"}

      - alert: CcrGuestThrottled
        expr: avg_over_time(ccr_primary_throttled[1m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.workload }} is being slowed"}

      # The gauge covers a halt and a crash before the first sample, and the counter a copy that has gone.
      - alert: CcrGuestCrashed
        expr: |
          max by (cluster, workload) (ccr_host_guest_crashed) > 0
          or delta((max by (cluster, workload) (ccr_primary_guest_crashes_total))[10m:5s]) > 0
        labels: {severity: warning}
        annotations: {summary: "The guest of {{ $labels.workload }} crashed"}

      - alert: CcrHeapNearlyFull
        expr: max by (cluster, workload) (ccr_primary_heap_used_bytes / ccr_primary_heap_capacity_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "The heap of {{ $labels.workload }} is {{ $value | humanizePercentage }} full"}

      - alert: CcrFilesNearlyFull
        expr: max by (cluster, workload) (ccr_primary_files_used_bytes / ccr_primary_files_capacity_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "The files of {{ $labels.workload }} take {{ $value | humanizePercentage }} of their room"}

      - alert: CcrArchiveLags
        expr: max by (cluster, workload) (ccr_primary_late_archives) > 0
        labels: {severity: warning}
        annotations: {summary: "An archive of {{ $labels.workload }} lags by more than its --max-lag"}

      - alert: CcrShortage
        expr: increase(ccr_shortages_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }}{{ $labels.gateway }} is short of {{ $labels.resource }}"}

      - alert: CcrLinkNearlyFull
        expr: |
          avg_over_time(ccr_host_link_used_bytes_per_second[1m])
          / (ccr_host_link_capacity_bytes_per_second > 0) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The link to {{ $labels.host }} is {{ $value | humanizePercentage }} full"}

      - alert: CcrDiskNearlyFull
        expr: |
          ccr_host_disk_capacity_bytes - ccr_host_disk_used_bytes
          < clamp_min(0.15 * ccr_host_disk_capacity_bytes, 2^28)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }} has {{ $value | humanize1024 }}B of disk left"}

      - alert: CcrCopyStuck
        expr: ccr_host_stuck_copies > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "A copy on {{ $labels.host }} is stuck"}

      - alert: CcrNotaryFailing
        expr: ccr_host_notary_failing > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.host }} cannot write records to its disk"}

      - alert: CcrPortNotServed
        expr: ccr_gateway_listening == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.gateway }} cannot listen for {{ $labels.workload }}"}

      - alert: CcrGatewayCutOff
        expr: ccr_gateway_connected == 0 and on (cluster, workload) ccr:workload_state > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.gateway }} cannot reach the primary of {{ $labels.workload }}"}

      - alert: CcrNoGateway
        expr: |
          max by (cluster, workload) (ccr_primary_gateways) == 0 and ccr:workload_state > 1
          or min by (cluster, workload) (ccr_gateway_draining) == 1
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No gateway takes clients of {{ $labels.workload }}"}

      - alert: CcrClientsRefused
        expr: increase(ccr_gateway_refused_total[1m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.gateway }} refuses clients of {{ $labels.workload }}"}

      - alert: CcrEtcdUnreachable
        expr: ccr_registered == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.host }}{{ $labels.gateway }} cannot reach etcd, which a failover needs"}

      - alert: CcrProcessDown
        expr: up{job=~"ccr.*"} == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: CcrClusterSilent
        expr: max by (cluster) (up{job=~"ccr.*"}) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No host or gateway answers"}

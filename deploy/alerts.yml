# Example Prometheus rules. docs/runbook.md has a procedure for each alert.
# They assume one cluster, whose nodes and controllers are scraped by the job "vmesh".
groups:
  - name: vmesh-channels
    rules:
      - alert: VmeshChannelWithoutQuorum
        expr: sum(vmesh_channels_without_quorum) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} channels have fewer than two active replicas"
      - alert: VmeshRenditionStalled
        expr: vmesh_stalled_renditions > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} renditions with a replica on {{ $labels.instance }} produce no segments"
      - alert: VmeshChannelsUnderReplicated
        expr: sum(vmesh_under_replicated_channels) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} channels lack a third complete replica"
      - alert: VmeshSegmentDelayHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(vmesh_segment_delay_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 transcoding delay is {{ $value }} s"
      - alert: VmeshFrequentFailovers
        expr: sum(increase(vmesh_takeovers_total{cause="lease_expired"}[15m])) + sum(increase(vmesh_takeovers_total{cause="no_progress"}[15m])) + sum(increase(vmesh_takeovers_total{cause="degraded_link"}[15m])) > 0.05 * sum(vmesh_primaries)
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} failovers in 15 minutes, over 5% of the renditions"
      - alert: VmeshRenditionsShed
        expr: sum(vmesh_paused_renditions) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} renditions are paused for lack of CPU"
  - name: vmesh-nodes
    rules:
      - alert: VmeshUplinkFull
        expr: vmesh_withdrawn_renditions > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} withholds its top {{ $value }} renditions"
      - alert: VmeshNodesDown
        expr: min(vmesh_nodes_down and vmesh_controller_repair_enabled == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down"
      - alert: VmeshNodeNotReady
        expr: vmesh_ready == 0 unless vmesh_drained == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
      - alert: VmeshDiskLow
        expr: vmesh_disk_free_bytes < 0.25 * vmesh_disk_used_bytes or vmesh_disk_free_bytes < 2^29
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"
      - alert: VmeshDiskUnavailable
        expr: vmesh_disk_unavailable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing"
      - alert: VmeshDataCorrupt
        expr: increase(vmesh_events_total{event="segment_corrupt"}[1h]) > 0 or vmesh_events_total{event="wal_corrupt"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt file"
      - alert: VmeshInvariantViolated
        expr: vmesh_events_total{event="invariant_violated"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} saw a record that conflicts with a committed one"
  - name: vmesh-control-plane
    rules:
      - alert: VmeshRepairDisabled
        expr: absent(vmesh_controller_repair_enabled == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No controller can repair channels"
      - alert: VmeshSecondEtcdCluster
        expr: vmesh_controller_store_fenced == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reads an etcd cluster that the nodes do not use"
      - alert: VmeshEtcdMemberDown
        expr: max(vmesh_etcd_members_up) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd has {{ $value }} healthy voting members"
      - alert: VmeshEtcdAlarm
        expr: max(vmesh_etcd_alarms) > 0
        labels: {severity: critical}
        annotations:
          summary: "etcd refuses writes, so channel changes and repair have stopped"
      - alert: VmeshWebhookFailing
        expr: max by (webhook) (vmesh_webhook_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The receiver of {{ $labels.webhook }} does not accept events"
      - alert: VmeshCredentialsExpiring
        expr: vmesh_credentials_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credentials of {{ $labels.instance }} expire in {{ $value | humanizeDuration }}"
      - alert: VmeshHttpsCertificateExpiring
        expr: vmesh_https_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: VmeshScrapeFailed
        expr: up{job="vmesh"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

# For `promtool test rules`.
rule_files: [prometheus-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'worldcut_gateways_up{job="worldcut"}', values: 4 1 1 0 0 }
      # 30 days and 150 s after the start.
      - { series: 'worldcut_certificate_expiry_timestamp_seconds{job="worldcut"}', values: 2592150x4 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing", alertname!="WorldcutNoLeader"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing", alertname!="WorldcutNoLeader"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="WorldcutNoGateway", severity="page"}', value: 1 }
          - { labels: '{alertname="WorldcutCertificateExpiring", severity="ticket"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'worldcut_zone_loss_keeps_quorums{job="worldcut"}', values: 1x60 }
      - { series: 'worldcut_zone_loss_missing_memory_bytes{job="worldcut"}', values: 0x30 1024x30 }
      - { series: 'worldcut_zone_loss_missing_disk_bytes{job="worldcut"}', values: 1024x30 0x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"WorldcutZone.*"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="WorldcutZoneLossWouldExceedDisks"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"WorldcutZone.*"})
        eval_time: 50m
        exp_samples: [{ labels: '{alertname="WorldcutZoneLossWouldStopWorld"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'worldcut_not_saving{job="worldcut", cause="stores_down", action="start those stores"}', values: 1 1 }
    alert_rule_test:
      - alertname: WorldcutNotSaving
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: worldcut, severity: page, cause: stores_down, action: start those stores }
            exp_annotations: { summary: "The world is not saving (stores_down): start those stores. `worldcut status` names the nodes." }
  - interval: 15s
    input_series:
      # After 5 minutes, the share of slow actions rises from 0.5% to 2%, and the rate falls from 19.6 to 16.
      - { series: 'worldcut_gateway_durable_latency_seconds_count{job="worldcut", node="gateway-0"}', values: 0+1000x40 }
      - { series: 'worldcut_gateway_durable_latency_seconds_bucket{job="worldcut", node="gateway-0", le="0.25"}', values: 0+995x20 20880+980x19 }
      - { series: 'worldcut_server_tick_gap_seconds_sum{job="worldcut", node="server-0"}', values: 0+15x40 }
      - { series: 'worldcut_server_tick_gap_seconds_count{job="worldcut", node="server-0"}', values: 0+294x20 6120+240x19 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"WorldcutSlowToDurable|WorldcutTickRateLow"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"WorldcutSlowToDurable|WorldcutTickRateLow"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="WorldcutSlowToDurable"}', value: 1 }
          - { labels: '{alertname="WorldcutTickRateLow"}', value: 1 }
  - interval: 1m
    input_series:
      # Three patches are followed by three rollbacks.
      - { series: 'worldcut_generation{job="worldcut"}', values: 1+1x6 }
      - { series: 'worldcut_recent_rollbacks{job="worldcut"}', values: 0 0 0 0 1 2 3 }
    alert_rule_test:
      - { alertname: WorldcutRepeatedRollbacks, eval_time: 5m, exp_alerts: [] }
      - alertname: WorldcutRepeatedRollbacks
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: worldcut, severity: page }
            exp_annotations: { summary: "3 rollbacks in 10 minutes. The dashboard lists their causes." }

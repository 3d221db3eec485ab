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

# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises nothing, across a seal
    interval: 30s
    input_series:
      - {series: 'up{job="tapseal",instance="r"}', values: 1x60}
      - {series: 'tapseal_ready{instance="r"}', values: 1x60}
      - {series: 'tapseal_amendments{instance="r"}', values: 1x60}
      - {series: 'tapseal_epoch_seconds{instance="r"}', values: 3600x60}
      - {series: 'tapseal_replica_epoch_age_seconds{instance="r"}', values: 3000+30x20 0+30x39}
      - {series: 'tapseal_replica_ledger_time_seconds{instance="r"}', values: 0+30x60}
      - {series: 'tapseal_replica_published_epoch{instance="r"}', values: 1x20 2x39}
      - {series: 'tapseal_replica_drawn_epoch{instance="r"}', values: 1x21 2x38}
    promql_expr_test:
      - {expr: "count_over_time(ALERTS{alertstate='firing'}[30m])", eval_time: 30m, exp_samples: []}

  - name: a stalled ledger raises the stall and then the late seal
    interval: 30s
    input_series:
      - {series: 'tapseal_epoch_seconds{instance="r"}', values: 3600x60}
      - {series: 'tapseal_replica_epoch_age_seconds{instance="r"}', values: 3000+30x60}
      - {series: 'tapseal_replica_ledger_time_seconds{instance="r"}', values: 500x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="TapsealLedgerStalled"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TapsealLedgerStalled"}', value: 1}
          - {labels: '{alertname="TapsealSealLate"}', value: 1}

  - name: a checker whose probes keep failing is named, and one that soon recovers is not
    interval: 30s
    input_series:
      - {series: 'tapseal_checker_links_failing_probes{instance="blind"}', values: 0 4x20}
      - {series: 'tapseal_checker_links_failing_probes{instance="recovered"}', values: 0 1 0x19}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate='firing'}[10m]))
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TapsealProbesFailing",instance="blind"}', value: 1}]

  - name: a certificate that is refused or about to expire is raised, and plain HTTP is not
    interval: 1m
    input_series:
      - {series: 'tapseal_certificate_expiry_timestamp_seconds{instance="soon"}', values: 86400x10}
      - {series: 'tapseal_certificate_expiry_timestamp_seconds{instance="later"}', values: 8640000x10}
      - {series: 'tapseal_certificate_expiry_timestamp_seconds{instance="plain"}', values: 'Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf'}
      - {series: 'tapseal_certificate_refused{instance="later"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TapsealCertificateExpiring",instance="soon"}', value: 1}
          - {labels: '{alertname="TapsealCertificateRefused",instance="later"}', value: 1}

  - name: an archive that stays behind or holds something unsound is raised, and an upload under way is not
    interval: 1m
    input_series:
      - {series: 'tapseal_archive_missing_objects{instance="away"}', values: 1x40}
      - {series: 'tapseal_archive_missing_objects{instance="busy"}', values: 0 1 1 0x37}
      - {series: 'tapseal_archive_unsound_objects{instance="damaged"}', values: 0 1x39}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate='firing'}[40m]))
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TapsealArchiveBehind",instance="away"}', value: 1}
          - {labels: '{alertname="TapsealArchiveUnsound",instance="damaged"}', value: 1}

  - name: a failed write is raised for an hour after the replica has recovered
    interval: 1m
    input_series:
      - {series: 'tapseal_lanes_rewrites_total{instance="r"}', values: 0x5 1x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TapsealReplicaWriteFailed"}', value: 1}]
      - {expr: "ALERTS{alertstate='firing'}", eval_time: 80m, exp_samples: []}

  - name: a node that missed an amendment is named
    interval: 1m
    input_series:
      - {series: 'tapseal_amendments{instance="a"}', values: 0 1x10}
      - {series: 'tapseal_amendments{instance="b"}', values: 0x11}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate='firing'})
        eval_time: 10m
        exp_samples: [{labels: '{instance="b"}', value: 1}]

  - name: a failed challenge is raised for a day, even one from while the office was down, and a restart is not
    interval: 10m
    input_series:
      - {series: 'tapseal_console_failed_challenges{instance="up"}', values: 0x20 1x200}
      - {series: 'tapseal_console_failed_challenges{instance="down"}', values: 4 4 stale _x18 NaN 5x200}
      - {series: 'tapseal_console_failed_challenges{instance="restarted"}', values: 4 4 stale _x18 NaN 4x200}
    promql_expr_test:
      - {expr: "ALERTS{alertstate='firing'}", eval_time: 3h, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="TapsealChallengeFailed",instance="up"}', value: 1}
          - {labels: '{alertname="TapsealChallengeFailed",instance="down"}', value: 1}
      - {expr: "ALERTS{alertstate='firing'}", eval_time: 28h, exp_samples: []}

  - name: compute over its budget is a ticket, and compute that is not accounted for is not
    interval: 1m
    input_series:
      - {series: 'tapseal_console_compute_budget_used{instance="training"}', values: 2.2x10}
      - {series: 'tapseal_console_compute_budget_used{instance="honest"}', values: 0.3x10}
      - {series: 'tapseal_console_compute_budget_used{instance="off"}', values: NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TapsealComputeUnexplained",instance="training"}', value: 1}

  - name: a witness in conflict pages, one that stays behind is a ticket, and one that is an epoch late is neither
    interval: 1m
    input_series:
      - {series: 'tapseal_witness_conflict{witness="forked"}', values: 1x60}
      - {series: 'tapseal_witness_behind_epochs{witness="dead"}', values: 2x60}
      - {series: 'tapseal_witness_behind_epochs{witness="slow"}', values: 1x60}
    promql_expr_test:
      - expr: count by (alertname, witness) (ALERTS{alertstate='firing'})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TapsealWitnessConflict",witness="forked"}', value: 1}
          - {labels: '{alertname="TapsealWitnessBehind",witness="dead"}', value: 1}

  - name: the worst vault's margin decides, a restart raises nothing, and lost data pages at once
    interval: 1m
    input_series:
      - {series: 'tapseal_vault_loss_margin{instance="a"}', values: 3x4 2 3x4 2x39 1x9 -1x9}
      - {series: 'tapseal_vault_loss_margin{instance="b"}', values: 3x4 -1 3x63}
      - {series: 'tapseal_vault_lost_blocks{instance="a"}', values: 0x64 12x4}
    promql_expr_test:
      - {expr: "count_over_time(ALERTS{alertstate='firing'}[35m])", eval_time: 35m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 45m
        exp_samples: [{labels: '{alertname="TapsealDataDegraded"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 55m
        exp_samples: [{labels: '{alertname="TapsealDataAtRisk"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TapsealDataAtRisk"}', value: 1}
          - {labels: '{alertname="TapsealDataLost"}', value: 1}

  - name: with racks, a margin of three means that a vault is down
    interval: 1m
    input_series:
      - {series: 'tapseal_vault_loss_margin{instance="a"}', values: 3x40}
      - {series: 'tapseal_vault_full_loss_margin{instance="a"}', values: 4x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="TapsealDataDegraded"}', value: 1}]

  - name: a tap that keeps refusing requests is named, and one whose clients send bad requests is not
    interval: 1m
    input_series:
      - {series: 'tapseal_http_errors_total{instance="no-replicas",code="unavailable"}', values: 0+600x15}
      - {series: 'tapseal_http_errors_total{instance="busy",code="overloaded"}', values: 0+600x15}
      - {series: 'tapseal_http_errors_total{instance="no-replayers",code="model_not_attested"}', values: 0+600x15}
      - {series: 'tapseal_http_errors_total{instance="bad-clients",code="model_not_found"}', values: 0+600x15}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TapsealTapRefusing",instance="no-replicas"}', value: 1}
          - {labels: '{alertname="TapsealTapRefusing",instance="busy"}', value: 1}
          - {labels: '{alertname="TapsealTapRefusing",instance="no-replayers"}', value: 1}

  - name: a backlog is reported unless it holds only torn writes that were never confirmed
    interval: 1m
    input_series:
      - {series: 'tapseal_vault_repair_backlog{instance="torn"}', values: 1x35}
      - {series: 'tapseal_vault_repair_unconfirmed{instance="torn"}', values: 1x35}
      - {series: 'tapseal_vault_repair_backlog{instance="lagging"}', values: 2x35}
      - {series: 'tapseal_vault_repair_unconfirmed{instance="lagging"}', values: 1x35}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="TapsealRepairLagging",instance="lagging"}', value: 1}]

  - name: a vault that hears no tap is named, and a node of another role is not
    interval: 1m
    input_series:
      - {series: 'tapseal_ledger_silence_seconds{instance="cut-off"}', values: 0+60x3}
      - {series: 'tapseal_vault_bytes{instance="cut-off"}', values: 0x3}
      - {series: 'tapseal_ledger_silence_seconds{instance="well"}', values: 1x3}
      - {series: 'tapseal_vault_bytes{instance="well"}', values: 0x3}
      - {series: 'tapseal_ledger_silence_seconds{instance="checker"}', values: 0+60x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate='firing'})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TapsealVaultHearsNoTap",instance="cut-off"}', value: 1}]

  - name: a site that meets its objectives raises nothing, though two gateways report the same refusals
    interval: 15s
    input_series:
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="stop"}', values: 0+15000x480}
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="aborted"}', values: 0x480}
      - {series: 'tapseal_gateway_delayed_total{instance="a",stage="commit"}', values: 0+300x480}
      - {series: 'tapseal_site_tap_refusals_total{instance="a",tap="t",code="overloaded"}', values: 0+3x480}
      - {series: 'tapseal_site_tap_refusals_total{instance="b",tap="t",code="overloaded"}', values: 0+3x480}
      - {series: 'tapseal_site_bulletin_timestamp_seconds{instance="a"}', values: 0+15x480}
    promql_expr_test:
      - {expr: "count_over_time(ALERTS{alertstate='firing'}[2h])", eval_time: 2h, exp_samples: []}

  - name: after a good hour, a refusing link and slow commits each page within two minutes
    interval: 15s
    input_series:
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="stop"}', values: 0+15000x248}
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="aborted"}', values: 0x248}
      - {series: 'tapseal_gateway_delayed_total{instance="a",stage="commit"}', values: 0x240 5000+5000x7}
      - {series: 'tapseal_site_tap_refusals_total{instance="a",tap="t",code="unavailable"}', values: 0x240 2000+2000x7}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 62m
        exp_samples:
          - {labels: '{alertname="TapsealErrorsBurnFast"}', value: 1}
          - {labels: '{alertname="TapsealDelayBurnsFast"}', value: 1}

  - name: a slow burn of either objective is a ticket
    interval: 15s
    input_series:
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="stop"}', values: 0+15000x120}
      - {series: 'tapseal_gateway_requests_total{instance="a",outcome="aborted"}', values: 0+10x120}
      - {series: 'tapseal_gateway_delayed_total{instance="a",stage="commit"}', values: 0+750x120}
      - {series: 'tapseal_site_tap_refusals_total{instance="a",tap="t",code="unavailable"}', values: 0x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate='firing'})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TapsealErrorsBurn"}', value: 1}
          - {labels: '{alertname="TapsealDelayBurns"}', value: 1}

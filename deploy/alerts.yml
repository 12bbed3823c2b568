# Prometheus alert rules. Scrape each node's --monitor address under the job name "tapseal".
# Every party can load the whole file: it scrapes only its own nodes, so the rules about other
# roles never fire. The durations suit epochs of five minutes to an hour.
groups:
  - name: tapseal
    rules:
      - alert: TapsealNodeDown
        expr: up{job="tapseal"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operate/runbook.md#a-node-is-down-or-not-ready
      - alert: TapsealNodeNotReady
        expr: tapseal_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot do its work; its /readyz says why"
          runbook: docs/operate/runbook.md#a-node-is-down-or-not-ready
      - alert: TapsealLedgerStalled
        expr: delta(tapseal_replica_ledger_time_seconds[1m]) == 0
        labels: {severity: page}
        annotations:
          summary: "The ledger cannot be written, so nothing is sealed or judged"
          runbook: docs/operate/replicas.md#a-majority-of-replicas-is-lost
      - alert: TapsealSealLate
        expr: tapseal_replica_epoch_age_seconds > 1.1 * tapseal_epoch_seconds
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The epoch should have been sealed by now; service will stop if the seal becomes overdue"
          runbook: docs/operate/replicas.md#a-seal-is-late
      - alert: TapsealDrawLate
        expr: tapseal_replica_published_epoch > tapseal_replica_drawn_epoch
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The office has not drawn the samples of a published epoch"
          runbook: docs/operate/runbook.md#a-draw-is-late
      - alert: TapsealReplicaDiskFull
        expr: tapseal_lanes_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses new records because its disk is full"
          runbook: docs/operate/replicas.md#a-replicas-disk-is-full
      - alert: TapsealReplicaWriteFailed
        expr: increase(tapseal_lanes_rewrites_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} recovered from a failed write"
          runbook: docs/operate/replicas.md#a-replicas-write-failed
      - alert: TapsealDiskDamaged
        expr: >-
          increase(tapseal_lanes_repairs_total[1h]) > 0
          or increase(tapseal_replica_repairs_total[1h]) > 0
          or increase(tapseal_vault_damaged_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage on its disk"
          runbook: docs/operate/replicas.md#a-disk-is-lost-damaged-or-restored-from-a-copy
      - alert: TapsealEvidenceLost
        expr: tapseal_replica_epochs_with_lost_evidence > 0
        labels: {severity: page}
        annotations:
          summary: "Evidence of {{ $value }} epochs is gone from every replica, or unreadable"
          runbook: docs/operate/replicas.md#evidence-is-lost
      - alert: TapsealLinkInGap
        expr: tapseal_replica_links_in_gap > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} links are not recording: the replicas receive nothing from their taps"
          runbook: docs/operate/runbook.md#a-tap-is-down-or-unreachable
      - alert: TapsealProbesFailing
        expr: tapseal_checker_links_failing_probes > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} gets no receipts from {{ $value }} running links, so it would miss a bypass"
          runbook: docs/operate/runbook.md#probes-get-no-receipts
      - alert: TapsealCertificateExpiring
        expr: tapseal_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires within a week"
          runbook: docs/operate/runbook.md#a-certificate-is-expiring-or-refused
      - alert: TapsealCertificateRefused
        expr: tapseal_certificate_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use its new HTTPS certificate, and still serves the old one"
          runbook: docs/operate/runbook.md#a-certificate-is-expiring-or-refused
      - alert: TapsealNewFinding
        expr: tapseal_console_findings > min_over_time(tapseal_console_findings[1h])
        labels: {severity: ticket}
        annotations:
          summary: "There is a new finding; run tapseal findings"
          runbook: docs/operate/runbook.md#there-is-a-finding
      - alert: TapsealChallengeFailed
        expr: tapseal_console_failed_challenges > min_over_time(tapseal_console_failed_challenges[1d]) # looking back a day catches a rise during an outage of the office
        labels: {severity: page}
        annotations:
          summary: "A challenge ended as mismatch or reveal-missed; run tapseal epochs"
          runbook: docs/operate/runbook.md#a-challenge-is-a-mismatch-or-reveal-missed
      - alert: TapsealComputeUnexplained
        expr: tapseal_console_compute_budget_used > 1
        labels: {severity: ticket}
        annotations:
          summary: "More of the operator's compute is unexplained than the accord allows; run tapseal findings"
          runbook: docs/operate/runbook.md#compute-is-unexplained
      - alert: TapsealWitnessConflict
        expr: tapseal_witness_conflict > 0
        for: 5m # an office that has just started may know fewer epochs than the witness
        labels: {severity: page}
        annotations:
          summary: "The witness {{ $labels.witness }} has seen another history of the epochs"
          runbook: docs/operate/runbook.md#a-witness-is-behind-or-has-seen-another-history
      - alert: TapsealWitnessBehind
        expr: tapseal_witness_behind_epochs > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The witness {{ $labels.witness }} is not cosigning the epoch log"
          runbook: docs/operate/runbook.md#a-witness-is-behind-or-has-seen-another-history
      - alert: TapsealArchiveBehind
        expr: tapseal_archive_missing_objects > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The evidence archive lacks {{ $value }} objects; the office's log says why"
          runbook: docs/operate/runbook.md#the-archive-is-behind-or-holds-something-unsound
      - alert: TapsealArchiveUnsound
        expr: tapseal_archive_unsound_objects > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} objects in the evidence archive are damaged or false"
          runbook: docs/operate/runbook.md#the-archive-is-behind-or-holds-something-unsound
      - alert: TapsealTapRefusing
        expr: sum by (instance) (rate(tapseal_http_errors_total{code=~"overloaded|unavailable|model_not_attested"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is refusing requests with status 429 or 503"
          runbook: docs/operate/runbook.md#a-tap-refuses-requests
      - alert: TapsealVaultFilling
        expr: tapseal_vault_room > 0 # 0 is ample, 1 nearly full, 2 full
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is nearly full"
          runbook: docs/operate/runbook.md#vaults-are-filling
      - alert: TapsealRepairLagging
        expr: tapseal_vault_repair_backlog > tapseal_vault_repair_unconfirmed
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been missing shards for 30 minutes"
          runbook: docs/operate/runbook.md#a-vault-or-a-gateway-is-down
      - alert: TapsealDataLost
        expr: tapseal_vault_lost_blocks > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot rebuild {{ $value }} confirmed blocks; samples that fall in them will be reveal-missed"
          runbook: docs/operate/runbook.md#stored-data-is-lost
      - alert: TapsealDataAtRisk
        expr: min(tapseal_vault_loss_margin) < 2 # normally 3, or 4 with racks; -1 means that some data may be unreadable
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ if lt $value 0.0 }}Some stored data may be unreadable{{ else }}The stored data can bear the loss of only {{ $value }} more of the vaults{{ end }}; do not stop any vault"
          runbook: docs/operate/runbook.md#stored-data-can-bear-few-more-losses
      - alert: TapsealDataDegraded
        expr: min(tapseal_vault_loss_margin) == 2
          or (min(tapseal_vault_loss_margin) == 3) < max(tapseal_vault_full_loss_margin)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A vault has been down or behind for 30 minutes; the stored data can bear the loss of {{ $value }} more"
          runbook: docs/operate/runbook.md#stored-data-can-bear-few-more-losses
      - alert: TapsealOpeningsFailing
        expr: increase(tapseal_vault_openings_failed_total[5m]) > 0 and tapseal_vault_openings_pending > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reveal samples that were drawn, so service will stop"
          runbook: docs/operate/runbook.md#reveals-are-failing
      - alert: TapsealVaultHearsNoTap
        expr: tapseal_ledger_silence_seconds > 30 and tapseal_vault_bytes
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears of no draw, because no tap answers it; the links stop if no vault reaches one"
          runbook: docs/operate/runbook.md#reveals-are-failing
      - alert: TapsealEngineOutOfService
        expr: tapseal_gateway_engines_out_of_service > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot use one of its inference servers; its log says why"
          runbook: docs/operate/runbook.md#an-engine-is-out-of-service
      - alert: TapsealEngineDiffers
        expr: tapseal_gateway_engines_differing > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found an inference server with other weights or settings than the accord's; its log names the server"
          runbook: docs/operate/runbook.md#an-engine-is-out-of-service
      - alert: TapsealCheckerBehind
        expr: tapseal_checker_challenges > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has had a backlog of challenges for 15 minutes"
          runbook: docs/operate/runbook.md#a-checker-is-down-or-behind
      - alert: TapsealReplaysSetAside
        expr: tapseal_checker_challenges_set_aside > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} challenges whose replays keep failing"
          runbook: docs/operate/runbook.md#a-model-cannot-be-replayed
      - alert: TapsealAmendmentNotHeard
        expr: tapseal_amendments < scalar(max(tapseal_amendments))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has missed an amendment that other nodes have"
          runbook: docs/operate/runbook.md#a-node-missed-an-amendment
      - alert: TapsealStateFileDamaged
        expr: tapseal_damaged_state_files > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not replaced a damaged state file; its log names the file"
          runbook: docs/operate/runbook.md#a-state-file-is-damaged
      - alert: TapsealCallerOverQuota
        expr: increase(tapseal_throttled_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is slowing down a caller that is over its quota; its log names the key"
          runbook: docs/operate/runbook.md#a-caller-is-over-its-quota

  # These are the operator's view of its links. All their metrics come from its gateways, inside the firewall.
  # The objectives are that 99.99% of requests are served, and that the audit adds at most 25 ms to 99% of them.
  # A burn rate of 1 would just meet an objective. At 14.4, an hour uses 2% of what 30 days allow.
  - name: tapseal-site
    interval: 15s
    rules:
      - record: tapseal:refused:rate1m # Each of a tap's gateways reports the same count.
        expr: sum(max by (tap, code) (rate(tapseal_site_tap_refusals_total[1m])))
      - record: tapseal:errors:rate1m
        expr: tapseal:refused:rate1m + sum(rate(tapseal_gateway_requests_total{outcome=~"aborted|uncommitted"}[1m]))
      - record: tapseal:ended:rate1m # The taps count the refusals.
        expr: sum(rate(tapseal_gateway_requests_total{outcome!~"overloaded|unavailable"}[1m]))
      - record: tapseal:requests:rate1m
        expr: tapseal:refused:rate1m + tapseal:ended:rate1m
      - record: tapseal:delayed:rate1m
        expr: sum(rate(tapseal_gateway_delayed_total[1m]))
      - alert: TapsealErrorsBurnFast
        expr: >-
          sum_over_time(tapseal:errors:rate1m[5m]) / sum_over_time(tapseal:requests:rate1m[5m]) / 0.0001 > 14.4
          and sum_over_time(tapseal:errors:rate1m[1h]) / sum_over_time(tapseal:requests:rate1m[1h]) / 0.0001 > 14.4
          and sum_over_time(tapseal:errors:rate1m[5m]) * 15 > 10
        labels: {severity: page}
        annotations:
          summary: 'Requests fail {{ $value | printf "%.0f" }} times as often as the objective allows; run tapseal status'
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealErrorsBurn
        expr: >-
          sum_over_time(tapseal:errors:rate1m[2h]) / sum_over_time(tapseal:requests:rate1m[2h]) / 0.0001 > 3
          and sum_over_time(tapseal:errors:rate1m[1d]) / sum_over_time(tapseal:requests:rate1m[1d]) / 0.0001 > 3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: 'Requests have long failed {{ $value | printf "%.0f" }} times as often as the objective allows'
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealDelayBurnsFast # An hour's window would take nine minutes to show even that every request is slow.
        expr: tapseal:delayed:rate1m / tapseal:ended:rate1m / 0.01 > 14.4 and tapseal:delayed:rate1m * 60 > 10
        for: 45s
        labels: {severity: page}
        annotations:
          summary: 'The audit adds over 25 ms to {{ $value | printf "%.0f" }}% of requests; run tapseal trace'
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealDelayBurns
        expr: >-
          sum_over_time(tapseal:delayed:rate1m[2h]) / sum_over_time(tapseal:ended:rate1m[2h]) / 0.01 > 3
          and sum_over_time(tapseal:delayed:rate1m[1d]) / sum_over_time(tapseal:ended:rate1m[1d]) / 0.01 > 3
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: 'The audit has long added over 25 ms to {{ $value | printf "%.0f" }}% of requests; run tapseal trace'
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealEnginesQueue
        expr: sum(rate(tapseal_gateway_queued_total[1m])) / tapseal:ended:rate1m > 0.05 and sum(increase(tapseal_gateway_queued_total[1m])) > 5
        labels: {severity: page}
        annotations:
          summary: "Over 5% of requests wait 10 s for an engine's first token; run tapseal trace"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealLinkNotServing
        expr: max by (tap) (tapseal_site_tap_ready) == 0
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.tap }} is silent or not ready; tapseal status says why, and whom to call"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealSealWaits
        expr: max by (node) (tapseal_site_awaited) > 0
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "Nothing is sealed until {{ $labels.node }} is back; tapseal status says whom to call"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealReplicaSlow
        expr: min by (replica) (tapseal_site_replica_lag_seconds) > 0.1
        for: 45s
        labels: {severity: ticket}
        annotations:
          summary: "Every tap keeps waiting for {{ $labels.replica }}, which is slow or down; call its party"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealCheckersLackEngines
        expr: count(tapseal_site_checkers_lack_engines == 1) > 0
        for: 45s
        labels: {severity: ticket}
        annotations:
          summary: "Two checkers cannot replay some model, and its service will stop if that lasts; call the office"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealVerdictsStalled
        expr: >-
          min(min_over_time(tapseal_site_unjudged_epoch[50s])) > 0
          and max(changes(tapseal_site_matched_challenges[50s]) + changes(tapseal_site_failed_challenges[50s])) == 0
        for: 15s
        labels: {severity: ticket}
        annotations:
          summary: "No sample has had a verdict for a minute, and the links will stop if that lasts; call the office"
          runbook: docs/operate/requests.md#alerts
      - alert: TapsealOwnChallengeFailed
        expr: count(tapseal_site_failed_challenges > min_over_time(tapseal_site_failed_challenges[1d])) > 0
        labels: {severity: page}
        annotations:
          summary: "A sample of this site's did not match, or was not revealed; run tapseal standing"
          runbook: docs/operate/requests.md#your-standing
      - alert: TapsealOwnFinding
        expr: count(tapseal_site_findings > min_over_time(tapseal_site_findings[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The office has a new finding; run tapseal findings"
          runbook: docs/operate/requests.md#your-standing
      - alert: TapsealBulletinStale
        expr: max(changes(tapseal_site_bulletin_timestamp_seconds[5m])) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No word comes from the office, so a mismatch would not show here; call the office"
          runbook: docs/operate/requests.md#your-standing
      - alert: TapsealRequestLogDrops
        expr: increase(tapseal_gateway_log_dropped_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The request log of {{ $labels.instance }} is full or slow, and drops lines"
          runbook: docs/operate/requests.md#the-request-log

# Alert rules for servers scraped under job="floodwatch", collectors under job="floodwatch-collector" and
# controllers under job="floodwatch-controller". They watch the watcher: a scrape is far too slow to act on a flood.
#
# Each has an `action`, and a `runbook_url`. If you publish the docs, replace the start of those.
#
# If a scrape target has a `region` label of its own, Prometheus renames Floodwatch's to `exported_region`.
# Each `label_replace` puts it back.
groups:
  - name: floodwatch
    rules:
      - alert: FloodwatchAlarmOpen
        expr: >
          max by (region) (label_replace(
            floodwatch_region_alarm_open and on (instance) floodwatch_ready == 1,
            "region", "$1", "exported_region", "(.+)")) == 1
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has an open alarm"
          action: "Run `floodwatch attacks` and `floodwatch diversions`, and check that each victim is mitigated"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#during-an-attack
      - alert: FloodwatchRegionUnknown
        expr: >
          min by (region) (label_replace(
            floodwatch_region_status{status="unknown"}, "region", "$1", "exported_region", "(.+)")) == 1
          unless max by (region) (label_replace(
            floodwatch_region_cached_only, "region", "$1", "exported_region", "(.+)")) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server can tell whether region {{ $labels.region }} is under attack"
          action: "Run `floodwatch status` for the reason. If routers are being worked on, put them in maintenance"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchUnconfirmedFlood
        expr: >
          max by (region) (label_replace(
            floodwatch_region_unconfirmed, "region", "$1", "exported_region", "(.+)")) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Too few routers show a flood in {{ $labels.region }} to confirm it"
          action: "`floodwatch status` names the victim. If the flood is real, run `floodwatch divert`"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#during-an-attack
      - alert: FloodwatchNoServerReady
        # A server that does not name its cluster, as in releases up to 0.5.0, counts too.
        expr: >
          max by (name) (floodwatch_ready * on (job, instance) group_left (name) floodwatch_cluster_info
            or on (job, instance) floodwatch_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server{{ with $labels.name }} of {{ . }}{{ end }} that is scraped has a ledger quorum, so none can raise an alarm"
          action: "Start the members that `floodwatch status` names, or mend their links"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#runbooks
      - alert: FloodwatchNotScraped
        expr: absent(floodwatch_ready)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server can be scraped"
          action: "Read the targets' errors. With a 401 the cluster may be well: give Prometheus a current token"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchScrapeFails
        expr: up{job="floodwatch"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          action: "Start the server, or give Prometheus a current token and ca.pem"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchJudgeDeaf
        expr: label_replace(floodwatch_cell_deaf, "region", "$1", "exported_region", "(.+)") == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears nothing from cell {{ $labels.cell }}"
          action: "Check that the cell's collectors run, and can reach this server's reports port"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchCertificateExpires
        expr: >
          (floodwatch_api_certificate_expiry_seconds > 0) - time() < 14 * 86400
          or (floodwatch_peer_certificate_expiry_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} has under two weeks left"
          action: "Renew it, and reload the server"
          runbook_url: file:///usr/share/doc/floodwatch/docs/access.md#certificates
      - alert: FloodwatchServerDown
        expr: floodwatch_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is stalled, cut off or still catching up"
          action: "Read its log, and restart no other member until it is ready"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#runbooks
      - alert: FloodwatchLinkDown
        expr: floodwatch_link_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $labels.peer }}"
          action: "Read its log. Start the peer, or open the peer port"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchConfigurationConflict
        expr: floodwatch_link_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and {{ $labels.peer }} refuse each other"
          action: "Read either log, which names the difference and the fix"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchRevisionsDiffer
        expr: >
          max by (name) (floodwatch_config_revision * on (job, instance) group_left (name) floodwatch_cluster_info
            or on (job, instance) floodwatch_config_revision)
          != min by (name) (floodwatch_config_revision * on (job, instance) group_left (name) floodwatch_cluster_info
            or on (job, instance) floodwatch_config_revision)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The servers{{ with $labels.name }} of {{ . }}{{ end }} run with different revisions"
          action: "Run `floodwatch apply`. If that does not help, read the log of the server that is behind"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#changing-the-cluster
      - alert: FloodwatchDiskFull
        expr: floodwatch_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a full disk, on which it cannot go on voting"
          action: "Make space, but delete nothing in its data folder"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#a-full-or-failing-disk
      - alert: FloodwatchDiskFilling
        expr: floodwatch_disk_free_bytes < 0.1 * floodwatch_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over nine tenths full"
          action: "Make space or enlarge it, but delete nothing in the data folder"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#a-full-or-failing-disk
      - alert: FloodwatchDiskSlow
        expr: rate(floodwatch_disk_write_seconds_sum[30m]) / rate(floodwatch_disk_write_seconds_count[30m]) > 0.02
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 20 ms to sync the ledger, which delays alarms"
          action: "Move other work off that disk, or replace it"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#a-full-or-failing-disk
      - alert: FloodwatchReportsOverflow
        expr: rate(floodwatch_reports_dropped_total{reason="overflow"}[2m]) > 100
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets more datagrams than it can read"
          action: "Filter its reports port at the edge, or give it more cores"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchReportsUntimely
        expr: >
          sum by (instance) (rate(floodwatch_reports_dropped_total{reason=~"late|future"}[2m]))
          > 0.1 * sum by (instance) (rate(floodwatch_reports_accepted_total[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Many reports reach {{ $labels.instance }} late or early"
          action: "Check the clocks of the collectors and servers"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchVantagesMissing
        expr: >
          min by (region, cell) (label_replace(
            (sum without (state) (floodwatch_cell_vantages{state=~"late|silent"})
              - on (instance, cell) group_left () (floodwatch_cell_maintenance + floodwatch_cell_slow))
            / sum without (state) (floodwatch_cell_vantages),
            "region", "$1", "exported_region", "(.+)")) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of cell {{ $labels.cell }} gives no word, so floods may enter unseen"
          action: "Run `floodwatch vantages` for the reasons. Mend those routers, or put them in maintenance"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchSuspectVantages
        expr: >
          max by (region, cell) (label_replace(
            floodwatch_cell_suspects, "region", "$1", "exported_region", "(.+)")) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some vantages keep contradicting cell {{ $labels.cell }}"
          action: "The page lists them. Check their traffic, and revoke one that is compromised"
          runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
      - alert: FloodwatchConnectionsRefused
        expr: increase(floodwatch_connections_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its limit of connections on the {{ $labels.port }} port"
          action: "Filter that port, or add a server for the readers"
          runbook_url: file:///usr/share/doc/floodwatch/docs/api.md#limits
      - alert: FloodwatchDiskDamaged
        expr: increase(floodwatch_disk_damage_found_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its ledger"
          action: "It repairs itself. Check the disk's health, and replace it if this recurs"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#damage
      - alert: FloodwatchHistoryIncomplete
        expr: floodwatch_disk_slots_missing > 0 and delta(floodwatch_disk_slots_missing[15m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks history that no peer is supplying"
          action: "Start the servers that are down, or restore a backup"
          runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#damage
      - alert: FloodwatchCollectorDown
        expr: up{job="floodwatch-collector"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} cannot be scraped"
          action: "Start it, and leave the other of its pair alone until then"
          runbook_url: file:///usr/share/doc/floodwatch/docs/collector.md#is-it-working
      - alert: FloodwatchCollectorUnheard
        expr: floodwatch_collector_judge_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} gets no answer from the judge at {{ $labels.judge }}"
          action: "Check that server, the firewall, the collector's clock and its key"
          runbook_url: file:///usr/share/doc/floodwatch/docs/collector.md#is-it-working
      - alert: FloodwatchCollectorRefusesDatagrams
        expr: rate(floodwatch_collector_datagrams_refused_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} refuses datagrams ({{ $labels.reason }})"
          action: "Read its log, which names the exporters. Add them to the roster, or mend their export"
          runbook_url: file:///usr/share/doc/floodwatch/docs/collector.md#is-it-working
      - alert: FloodwatchControllerNotReady
        expr: up{job="floodwatch-controller"} == 0 or floodwatch_controller_impaired == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Controller {{ $labels.instance }} may not be mitigating"
          action: "Start it, or mend what its /readyz or `floodwatch diversions` names"
          runbook_url: file:///usr/share/doc/floodwatch/docs/controller.md#health-and-metrics
      - alert: FloodwatchNotificationsFailing
        expr: floodwatch_controller_output_failing == 1 and floodwatch_controller_max_routes + floodwatch_controller_max_rules == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} cannot deliver to {{ $labels.output }}"
          action: "Mend what `floodwatch diversions` names"
          runbook_url: file:///usr/share/doc/floodwatch/docs/controller.md#health-and-metrics
      - alert: FloodwatchControllerBudgetFull
        expr: floodwatch_controller_diversions{state="queued"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Victims wait at controller {{ $labels.instance }}, since an output is at its max_routes or max_rules"
          action: "See who waits with `floodwatch diversions`. Release another, or raise the budget if the peer allows it"
          runbook_url: file:///usr/share/doc/floodwatch/docs/controller.md#budgets-and-pace

# Alert rules for servers scraped under job="floodwatch", and collectors under job="floodwatch-collector". They
# watch the watcher: a scrape is far too slow to act on a flood, which is the controller's job.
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
      - alert: FloodwatchRegionUnknown
        expr: >
          min by (region) (label_replace(
            floodwatch_region_status{status="unknown"}, "region", "$1", "exported_region", "(.+)")) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server can tell whether region {{ $labels.region }} is under attack"
      - alert: FloodwatchUnconfirmedFlood
        expr: >
          max by (region) (label_replace(
            floodwatch_region_unconfirmed, "region", "$1", "exported_region", "(.+)")) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Too few routers show a flood in {{ $labels.region }} to confirm it: `floodwatch status` names the victim"
      - alert: FloodwatchNoServerReady
        expr: max(floodwatch_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server that is scraped has a ledger quorum, so it can raise no alarm"
      - alert: FloodwatchNotScraped
        expr: absent(floodwatch_ready)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No server can be scraped: see the targets' errors. With a 401, the token is stale and the cluster may be well"
      - alert: FloodwatchScrapeFails
        expr: up{job="floodwatch"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped: it is down, or Prometheus has a stale token or authority"
      - alert: FloodwatchJudgeDeaf
        expr: label_replace(floodwatch_cell_deaf, "region", "$1", "exported_region", "(.+)") == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears nothing from cell {{ $labels.cell }}: check the path to its reports port"
      - alert: FloodwatchCertificateExpires
        expr: (floodwatch_api_certificate_expiry_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} has under two weeks left: renew it, and reload the server"
      - alert: FloodwatchServerDown
        expr: floodwatch_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is stalled, cut off or still catching up"
      - alert: FloodwatchLinkDown
        expr: floodwatch_link_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $labels.peer }}: its log says why"
      - alert: FloodwatchConfigurationConflict
        expr: floodwatch_link_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and {{ $labels.peer }} refuse each other: their logs name the fix"
      - alert: FloodwatchRevisionsDiffer
        expr: max(floodwatch_config_revision) != min(floodwatch_config_revision)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A rolling change of the configuration has not been finished"
      - alert: FloodwatchDiskFull
        expr: floodwatch_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot vote until its disk has space"
      - alert: FloodwatchDiskSlow
        expr: rate(floodwatch_disk_write_seconds_sum[30m]) / rate(floodwatch_disk_write_seconds_count[30m]) > 0.02
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 20 ms to sync the ledger, which delays alarms"
      - alert: FloodwatchReportsOverflow
        expr: rate(floodwatch_reports_dropped_total{reason="overflow"}[2m]) > 100
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets more datagrams than it can read"
      - alert: FloodwatchReportsUntimely
        expr: >
          sum by (instance) (rate(floodwatch_reports_dropped_total{reason=~"late|future"}[2m]))
          > 0.1 * sum by (instance) (rate(floodwatch_reports_accepted_total[2m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Many reports reach {{ $labels.instance }} late or early: check the clocks"
      - alert: FloodwatchVantagesMissing
        expr: >
          min by (region, cell) (label_replace(
            sum without (state) (floodwatch_cell_vantages{state=~"late|silent"})
            / sum without (state) (floodwatch_cell_vantages),
            "region", "$1", "exported_region", "(.+)")) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of cell {{ $labels.cell }} is unheard, so its liars could deny it a clear"
      - alert: FloodwatchSuspectVantages
        expr: >
          max by (region, cell) (label_replace(
            floodwatch_cell_suspects, "region", "$1", "exported_region", "(.+)")) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Some vantages keep contradicting cell {{ $labels.cell }}: the page lists them"
      - alert: FloodwatchConnectionsRefused
        expr: increase(floodwatch_connections_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its limit of connections on the {{ $labels.port }} port"
      - alert: FloodwatchDiskDamaged
        expr: increase(floodwatch_disk_damage_found_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in its ledger: check its disk, and see docs/runbooks.md#damage"
      - alert: FloodwatchHistoryIncomplete
        expr: floodwatch_disk_slots_missing > 0 and delta(floodwatch_disk_slots_missing[15m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks history that no peer is supplying: see docs/runbooks.md#damage"
      - alert: FloodwatchCollectorDown
        expr: up{job="floodwatch-collector"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} cannot be scraped: if it is down, its routers rely on their other one"
      - alert: FloodwatchCollectorUnheard
        expr: floodwatch_collector_judge_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} gets no answer from the judge at {{ $labels.judge }}: its log says what to check"
      - alert: FloodwatchCollectorRefusesDatagrams
        expr: rate(floodwatch_collector_datagrams_refused_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} refuses datagrams ({{ $labels.reason }}): its log names the exporters"

# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a server that is cut off speaks for no region
    interval: 1m
    input_series:
      - {series: 'floodwatch_ready{instance="a"}', values: 1+0x10}
      - {series: 'floodwatch_ready{instance="b"}', values: 0+0x10}
      - {series: 'floodwatch_region_alarm_open{instance="a",region="r0"}', values: 0+0x10}
      - {series: 'floodwatch_region_alarm_open{instance="b",region="r0"}', values: 1+0x10}
      - {series: 'floodwatch_region_alarm_open{instance="a",region="r1"}', values: 1+0x10}
      - {series: 'floodwatch_region_status{instance="a",region="r0",status="unknown"}', values: 0+0x10}
      - {series: 'floodwatch_region_status{instance="b",region="r0",status="unknown"}', values: 1+0x10}
      # Its routers export cached flows, so it never reads clear.
      - {series: 'floodwatch_region_status{instance="a",region="r2",status="unknown"}', values: 1+0x10}
      - {series: 'floodwatch_region_cached_only{instance="a",region="r2"}', values: 1+0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: FloodwatchRegionUnknown}
      - {eval_time: 5m, alertname: FloodwatchNoServerReady}
      - eval_time: 5m
        alertname: FloodwatchAlarmOpen
        exp_alerts:
          - exp_labels: {severity: critical, region: r1}
            exp_annotations:
              summary: "Region r1 has an open alarm"
              action: "Run `floodwatch attacks` and `floodwatch diversions`, and check that each victim is mitigated"
              runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#during-an-attack
      - eval_time: 5m
        alertname: FloodwatchServerDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations:
              summary: "b is stalled, cut off or still catching up"
              action: "Read its log, and restart no other member until it is ready"
              runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#runbooks
  - name: a stale token is not a quiet network, nor a lost quorum
    interval: 1m
    input_series:
      - {series: 'up{job="floodwatch",instance="a"}', values: 0+0x10}
    alert_rule_test:
      - {eval_time: 5m, alertname: FloodwatchNoServerReady}
      - eval_time: 5m
        alertname: FloodwatchNotScraped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No server can be scraped"
              action: "Read the targets' errors. With a 401 the cluster may be well: give Prometheus a current token"
              runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
  - name: a lost quorum
    interval: 1m
    input_series:
      - {series: 'floodwatch_ready{instance="a"}', values: 0+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: FloodwatchNoServerReady
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No server that is scraped has a ledger quorum, so none can raise an alarm"
              action: "Start the members that `floodwatch status` names, or mend their links"
              runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#runbooks
  - name: a zone that is ready hides no other's lost quorum
    interval: 1m
    input_series:
      - {series: 'floodwatch_ready{instance="a"}', values: 0+0x10}
      - {series: 'floodwatch_cluster_info{instance="a",name="eu"}', values: 1+0x10}
      - {series: 'floodwatch_ready{instance="b"}', values: 1+0x10}
      - {series: 'floodwatch_cluster_info{instance="b",name="us"}', values: 1+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: FloodwatchNoServerReady
        exp_alerts:
          - exp_labels: {severity: critical, name: eu}
            exp_annotations:
              summary: "No server of eu that is scraped has a ledger quorum, so none can raise an alarm"
              action: "Start the members that `floodwatch status` names, or mend their links"
              runbook_url: file:///usr/share/doc/floodwatch/docs/runbooks.md#runbooks
  - name: a target's own region label hides no region
    interval: 1m
    input_series:
      - {series: 'floodwatch_region_status{region="eu",exported_region="r0",status="unknown"}', values: 0+0x10}
      - {series: 'floodwatch_region_status{region="eu",exported_region="r1",status="unknown"}', values: 1+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: FloodwatchRegionUnknown
        exp_alerts:
          - exp_labels: {severity: critical, region: r1}
            exp_annotations:
              summary: "No server can tell whether region r1 is under attack"
              action: "Run `floodwatch status` for the reason. If routers are being worked on, put them in maintenance"
              runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
  - name: one deaf judge is named, though the others hear
    interval: 1m
    input_series:
      - {series: 'floodwatch_cell_deaf{instance="a",region="r0",cell="c0"}', values: 0+0x10}
      - {series: 'floodwatch_cell_deaf{instance="b",region="r0",cell="c0"}', values: 1+0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: FloodwatchJudgeDeaf
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, region: r0, cell: c0}
            exp_annotations:
              summary: "b hears nothing from cell c0"
              action: "Check that the cell's collectors run, and can reach this server's reports port"
              runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting
  - name: vantages are missing only if the best judge misses them, and they are neither in maintenance nor only slow
    interval: 1m
    input_series:
      - {series: 'floodwatch_cell_vantages{instance="a",region="r0",cell="c0",state="calm"}', values: 100+0x10}
      - {series: 'floodwatch_cell_vantages{instance="a",region="r0",cell="c0",state="silent"}', values: 0+0x10}
      - {series: 'floodwatch_cell_vantages{instance="b",region="r0",cell="c0",state="silent"}', values: 100+0x10}
      - {series: 'floodwatch_cell_vantages{instance="a",region="r1",cell="c1",state="calm"}', values: 80+0x10}
      - {series: 'floodwatch_cell_vantages{instance="a",region="r1",cell="c1",state="late"}', values: 20+0x10}
      - {series: 'floodwatch_cell_vantages{instance="a",region="r2",cell="c2",state="calm"}', values: 60+0x10}
      - {series: 'floodwatch_cell_vantages{instance="a",region="r2",cell="c2",state="silent"}', values: 40+0x10}
      - {series: 'floodwatch_cell_maintenance{instance="a",cell="c0"}', values: 0+0x10}
      - {series: 'floodwatch_cell_maintenance{instance="b",cell="c0"}', values: 0+0x10}
      - {series: 'floodwatch_cell_maintenance{instance="a",cell="c1"}', values: 0+0x10}
      - {series: 'floodwatch_cell_maintenance{instance="a",cell="c2"}', values: 20+0x10}
      - {series: 'floodwatch_cell_slow{instance="a",cell="c0"}', values: 0+0x10}
      - {series: 'floodwatch_cell_slow{instance="b",cell="c0"}', values: 0+0x10}
      - {series: 'floodwatch_cell_slow{instance="a",cell="c1"}', values: 0+0x10}
      - {series: 'floodwatch_cell_slow{instance="a",cell="c2"}', values: 20+0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: FloodwatchVantagesMissing
        exp_alerts:
          - exp_labels: {severity: warning, region: r1, cell: c1}
            exp_annotations:
              summary: "Over a tenth of cell c1 gives no word, so floods may enter unseen"
              action: "Run `floodwatch vantages` for the reasons. Mend those routers, or put them in maintenance"
              runbook_url: file:///usr/share/doc/floodwatch/docs/operations.md#troubleshooting

# For a deployment with zones, beside alerts.yml. Scrape the hubs as servers are scraped.
groups:
  - name: floodwatch-hubs
    rules:
      - alert: FloodwatchZoneOutOfReach
        expr: floodwatch_zone_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot vouch for zone {{ $labels.zone }}, so its copy is falling behind"
          action: "Run `floodwatch status` for the reason"
          runbook_url: file:///usr/share/doc/floodwatch/docs/zones.md#when-a-zone-is-cut-off
      - alert: FloodwatchOrderMissedAZone
        expr: min by (zone) (floodwatch_zone_orders_missed) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "An order stands in other zones, but not in {{ $labels.zone }}"
          action: "The hubs pass it on once one reaches both zones, so read their logs. An order that was ended at a zone itself stays ended only there"
          runbook_url: file:///usr/share/doc/floodwatch/docs/zones.md#orders-and-changes

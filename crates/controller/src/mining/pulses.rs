//! Takes a victim's earlier floods out of its calm traffic.
//!
//! Collectors leave out the attacks that they know, which are those of their own region. The part of a flood that entered
//! elsewhere, too thin for an attack there, would pass for a service, and have the next pulse's rules withheld.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::attack::{Attack, AttackPage};
use floodwatch_model::flowspec::{Match, cover};
use floodwatch_model::header::{AttackHeaders, Header};
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use tokio::time::timeout;

/// A flood may rise for a moment before its attack's date, and fall after it.
const MARGIN: Duration = Duration::from_secs(1);
/// Without an answer the calm stays as it is, which can only spare more.
const PATIENCE: Duration = Duration::from_millis(500);

/// It asks the cluster only if some calm packets are `alike` those of the present flood.
pub async fn leave_out(headers: &mut AttackHeaders, victim: IpNet, alike: &BTreeSet<Match>, client: &Client) {
    let calm = headers.groups.values().flat_map(|group| &group.calm);
    let Some(UnixMs(since)) = calm.filter(|own| is_among(own, alike)).map(|own| own.at_ms - MARGIN).min()
    else {
        return;
    };
    let path = format!("/v1/attacks?prefix={victim}&since={since}");
    if let Ok(Ok(AttackPage { attacks, .. })) = timeout(PATIENCE, client.fetch(&path)).await {
        attacks.iter().for_each(|attack| remove(headers, attack));
    }
}

fn is_among(header: &Header, packets: &BTreeSet<Match>) -> bool {
    packets.iter().any(|&own| header.passes(own) == Some(true))
}

/// Only the attack's own vectors go, so that a lasting flood hides no other service.
fn remove(headers: &mut AttackHeaders, attack: &Attack) {
    let (Some(victim), Some(ended_ms)) = (attack.victim, attack.ended_ms) else { return };
    let (period, packets) = (
        attack.began_ms - MARGIN..=ended_ms + MARGIN,
        cover(&attack.vectors, &attack.source_ports, true).matches,
    );
    for group in headers.groups.values_mut() {
        group.calm.retain(|own| {
            !(period.contains(&own.at_ms) && victim.contains(&own.destination) && is_among(own, &packets))
        });
    }
}

#[cfg(test)]
#[test]
fn only_an_ended_floods_own_packets_leave_the_calm() {
    use floodwatch_model::header::GroupHeaders;
    use floodwatch_model::sample::Sample;

    let began = serde_json::json!({
        "id": "r0-1-1", "victim": "10.0.0.7/32", "customer": null, "vectors": ["memcached"], "source_ports": [11_211],
        "basis": "cell", "routers": 3, "entrances": [], "began_ms": 20_000, "pps": 1, "bps": 1, "slow": false,
    });
    let mut attack = floodwatch_client::begun(serde_json::from_value(began).unwrap());
    let header = |(host, source_port, at_ms): (u32, u16, u64)| {
        let udp =
            Sample { protocol: Sample::UDP, source_port, destination_port: 40_000, ..Sample::default() };
        Header::of(
            &Sample { destination: Sample::ipv4((10 << 24) + host), ..udp },
            Default::default(),
            UnixMs(at_ms),
        )
    };
    let calm = [
        (7, 11_211, 25_000),
        (7, 11_211, 10_000),
        (7, 11_211, 40_000),
        (8, 11_211, 25_000),
        (7, 443, 25_000),
    ]
    .map(header);
    let groups = [("c1".into(), GroupHeaders { calm: calm.into(), ..Default::default() })].into();
    let mut headers = AttackHeaders { groups, ..Default::default() };
    for (ended_ms, left) in [(None, &calm[..]), (Some(UnixMs(30_000)), &calm[1..])] {
        attack.ended_ms = ended_ms;
        remove(&mut headers, &attack);
        assert_eq!(headers.groups["c1"].calm, left);
    }
}

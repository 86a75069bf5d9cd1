//! The ceiling of a row whose operator names none.

use std::collections::BTreeMap;
use std::time::Duration;

use super::ExpectationKey;
use crate::attack::{Attack, AttackId, Rate};

/// An attack that ended longer ago says nothing of the traffic now.
pub const LOOKS_BACK: Duration = Duration::from_hours(24);
/// A flood must be as many times a service that has been learned. A new attack's recorded peak may be 60% of the truth.
const TIMES_THE_PEAK: u64 = 3;
/// Twice the default floor of a host.
const LEAST: Rate = Rate { pps: 40_000, bps: 60_000_000 };
/// The default ceiling of a host, which is as much as any service may have.
const WITH_NO_ATTACK: Rate = Rate { pps: 400_000, bps: 4_000_000_000 };

#[derive(Debug, PartialEq)]
pub struct DefaultCeiling {
    pub rate: Rate,
    /// The attacks whose peaks it follows from.
    pub attacks: Vec<AttackId>,
}

impl DefaultCeiling {
    /// `attacks` are the prefix's recent ones, newest first. It goes by the open ones that could be just that traffic, or
    /// else by the last such. Their sure sizes count, so no lying router chooses it.
    pub fn of(ExpectationKey { prefix, traffic }: ExpectationKey, attacks: &[Attack]) -> Self {
        let could_be_it = |attack: &&Attack| {
            attack.victim.is_some_and(|victim| prefix.contains(&victim))
                && attack.vectors.iter().all(|&vector| traffic.could_be(vector))
        };
        let mut alike = attacks.iter().filter(could_be_it);
        let mut own = Vec::from_iter(alike.clone().filter(|attack| attack.ended_ms.is_none()));
        own.extend(alike.next().filter(|_| own.is_empty()));
        // A ceiling holds in each cell, and no cell lies in two regions.
        let above = |peak: fn(&Attack) -> u64| {
            let mut regions = BTreeMap::<_, u64>::new();
            for attack in &own {
                let sum = regions.entry(&attack.region).or_default();
                *sum = sum.saturating_add(peak(attack));
            }
            regions.into_values().max().unwrap_or(0).saturating_mul(TIMES_THE_PEAK)
        };
        let rate =
            Rate { pps: above(|it| it.peak_pps.max(it.pps)), bps: above(|it| it.peak_bps.max(it.bps)) };
        Self {
            rate: if own.is_empty() { WITH_NO_ATTACK } else { rate.at_least(LEAST) },
            attacks: own.iter().map(|attack| attack.id.clone()).collect(),
        }
    }
}

#[test]
fn it_follows_the_open_attacks_of_that_traffic_and_no_other_flood() {
    let attack = |(id, victim, vector, pps, ended_ms): (&str, &str, &str, u64, Option<u64>)| {
        let attack = serde_json::json!({"id": id, "region": &id[..2], "victim": victim, "vectors": [vector],
            "source_ports": [], "basis": "cell", "slow": false, "began_ms": 1, "ended_ms": ended_ms, "pps": 0, "bps": 0,
            "peak_pps": pps, "peak_bps": 8000 * pps, "routers": 2, "entrances": [], "entrance_rates": []});
        serde_json::from_value::<Attack>(attack).unwrap()
    };
    let attacks = [
        ("eu-9-1", "10.0.0.1/32", "udp", 100_000, None),
        ("eu-8-1", "10.0.0.2/32", "udp", 50_000, None),
        ("us-7-1", "10.0.0.1/32", "udp", 120_000, None),
        ("eu-6-1", "10.0.0.3/32", "ntp", 9_000_000, None),
        ("eu-5-1", "10.0.0.0/16", "udp", 9_000_000, None),
        ("eu-4-1", "10.0.0.1/32", "udp", 1_000, Some(2)),
        ("eu-3-1", "10.0.0.1/32", "udp", 9_000_000, Some(2)),
    ]
    .map(attack);
    let key =
        ExpectationKey { prefix: "10.0.0.0/24".parse().unwrap(), traffic: "udp to port 9".parse().unwrap() };
    let rates = [&attacks[..], &attacks[3..], &attacks[3..5]].map(|own| DefaultCeiling::of(key, own).rate);
    assert_eq!(rates, [Rate { pps: 450_000, bps: 3_600_000_000 }, LEAST, WITH_NO_ATTACK]);
}

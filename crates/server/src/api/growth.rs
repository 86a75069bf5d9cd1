//! Which open attacks have grown since a reader last asked, so that a controller's work follows changes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::attack::{Attack, AttackId, Basis, Rate};
use floodwatch_model::growth::{Growth, GrowthPage};
use ipnet::IpNet;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};
use super::other_zones::Sum;

const MAX_PAGE: usize = 2_000;

/// Each open attack once, in the order in which they last grew.
pub struct GrowthLog {
    /// Tells this log's marks from those of another server, another run or another ledger.
    tag: u64,
    ledger: Option<String>,
    last_number: u64,
    rows: BTreeMap<u64, Growth>,
    numbers: HashMap<AttackId, u64>,
    /// False while this server cannot tell which attacks are open.
    pub is_current: bool,
}

impl GrowthLog {
    pub fn new(ledger: Option<String>) -> Self {
        let (rows, numbers) = Default::default();
        Self { tag: rand::random(), ledger, last_number: 0, rows, numbers, is_current: false }
    }

    /// Takes all the open attacks.
    pub fn note(&mut self, ledger: &Option<String>, open: &[Attack]) {
        if self.ledger != *ledger {
            *self = Self::new(ledger.clone());
        }
        let ids = HashSet::<_>::from_iter(open.iter().map(|attack| &attack.id));
        let ended = Vec::from_iter(self.numbers.keys().filter(|id| !ids.contains(id)).cloned());
        self.update(open, &ended);
        self.is_current = true;
    }

    /// `changed` must have all of a victim's attacks or none. Their sizes are of one moment, so a flood that moves from
    /// one region to another does not count twice.
    pub fn update(&mut self, changed: &[Attack], ended: &[AttackId]) {
        for number in ended.iter().filter_map(|id| self.numbers.remove(id)) {
            self.rows.remove(&number);
        }
        let mut by_victim =
            Vec::from_iter(changed.iter().filter_map(|attack| Some((attack.victim?, attack))));
        by_victim.sort_unstable_by_key(|&(victim, _)| victim);
        for regions in by_victim.chunk_by(|a, b| a.0 == b.0) {
            let sizes = regions.iter().map(|(_, own)| (own.size().reported, own.basis == Basis::Guard));
            let sum = Rate::reported(sizes);
            for &(victim, attack) in regions {
                self.note_one(victim, attack, sum);
            }
        }
    }

    fn note_one(&mut self, victim: IpNet, attack: &Attack, sum: Rate) {
        let old = self.numbers.get(&attack.id).map(|number| &self.rows[number]);
        let peak = attack.peak().sure.at_least(attack.size().sure);
        let reported_peak = attack.peak().reported.at_least(sum);
        let new = Growth {
            id: attack.id.clone(),
            victim,
            routers: old.map_or(0, |old| old.routers).max(attack.routers),
            peak: old.map_or(peak, |old| old.peak.at_least(peak)),
            trimmed_peak: old.map_or(attack.trimmed, |old| old.trimmed_peak.at_least(attack.trimmed)),
            reported_peak: old.map_or(reported_peak, |old| old.reported_peak.at_least(reported_peak)),
        };
        self.set(new);
    }

    /// Takes a hub's sum over all zones. One for an attack that is not open here changes nothing.
    pub fn raise(&mut self, Sum { id, victim, reported }: &Sum) {
        let known = self.numbers.get(id).map(|number| &self.rows[number]).filter(|old| old.victim == *victim);
        if let Some(old) = known {
            self.set(Growth { reported_peak: old.reported_peak.at_least(*reported), ..old.clone() });
        }
    }

    fn set(&mut self, new: Growth) {
        let known = self.numbers.get(&new.id).copied();
        if known.map(|number| &self.rows[&number]) != Some(&new) {
            known.map(|number| self.rows.remove(&number));
            self.last_number += 1;
            self.numbers.insert(new.id.clone(), self.last_number);
            self.rows.insert(self.last_number, new);
        }
    }

    pub fn page(&self, mark: &str) -> GrowthPage {
        let tag = format!("{:x}-", self.tag);
        let after = mark.strip_prefix(&tag).and_then(|number| number.parse().ok()).unwrap_or(0_u64);
        let mut rows = self.rows.range(after.saturating_add(1)..);
        let attacks = rows.by_ref().take(MAX_PAGE).map(|(_, row)| row.clone()).collect();
        let next = rows.next().map(|(number, _)| number);
        let last_number = next.map_or(self.last_number, |next| next - 1);
        GrowthPage { attacks, mark: format!("{tag}{last_number}"), more: next.is_some() }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The `mark` of the last answer. Without it, or with another server's, every open attack is listed.
    #[serde(default)]
    pub after: String,
}

/// The open attacks whose peaks or routers have grown
#[utoipa::path(get, path = "/v1/growth", operation_id = "growth", params(Selection), responses(
    (status = 200, description = "As of half a second ago. Among hundreds of open attacks or more, it may be older", body = GrowthPage),
    (status = 503, description = "This server has no quorum, or is catching up", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<GrowthPage>> {
    // The server may have become ready since the last sample.
    if !api.growth.lock().await.is_current {
        super::sampler::sample_once(&api).await;
    }
    let (Query(Selection { after }), log) = (query?, api.growth.lock().await);
    let page = log.is_current.then(|| Json(log.page(&after)));
    page.ok_or_else(|| Refusal::unavailable("this server has no quorum, or is catching up: ask another"))
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    fn attack(region: &str, host: u32, bps: u64) -> Attack {
        let victim = format!("{}/32", std::net::Ipv4Addr::from_bits(host));
        let attack = json!({"id": format!("{region}-{host}-1"), "region": region, "victim": victim, "vectors": [],
            "source_ports": [], "basis": "cell", "slow": false, "began_ms": 1, "pps": 1, "bps": bps, "peak_pps": 1,
            "peak_bps": bps, "routers": 2, "entrances": [], "entrance_rates": []});
        from_value(attack).unwrap()
    }

    #[test]
    fn a_hubs_sum_raises_only_the_reported_peak_of_an_open_attack_on_that_victim() {
        let (mut log, open) = (GrowthLog::new(None), [attack("eu", 1, 3), attack("eu", 2, 3)]);
        log.note(&None, &open);
        let (mark, victim) = (log.page("").mark, open[0].victim.unwrap());
        for id in ["eu-1-1", "eu-2-1", "eu-3-1"] {
            log.raise(&Sum { id: id.parse().unwrap(), victim, reported: Rate { pps: 2, bps: 6 } });
        }
        log.note(&None, &open);
        let grown =
            log.page(&mark).attacks.into_iter().map(|it| (it.id.seq, it.peak.bps, it.reported_peak.bps));
        assert_eq!(Vec::from_iter(grown), [(1, 3, 6)]);
    }

    #[test]
    fn a_reader_gets_each_attack_once_and_then_only_those_that_grow() {
        let (mut log, mut open) =
            (GrowthLog::new(None), Vec::from_iter((1..=3_000).map(|k| attack("r0", k, 5))));
        log.note(&None, &open);
        let first = log.page("another server's mark");
        let second = log.page(&first.mark);
        assert_eq!(
            [&first, &second].map(|page| (page.attacks.len(), page.more)),
            [(2_000, true), (1_000, false)]
        );

        (open[0].bps, open[1].bps, open[2].routers) = (4, 6, 3);
        open.pop();
        log.note(&None, &open);
        let third = log.page(&second.mark);
        assert!(third.attacks.iter().map(|row| &row.id).eq([&open[1].id, &open[2].id]));
        log.note(&None, &open);
        assert_eq!((log.page(&third.mark).attacks, log.rows.len()), (vec![], open.len()));
        log.note(&Some("restored".into()), &open[..7]);
        assert_eq!(log.page(&third.mark).attacks.len(), 7);
    }

    #[test]
    fn regions_add_up_only_while_both_are_flooded_and_never_with_a_guard() {
        for (basis, first_now, expected) in [(Basis::Cell, 6, 12), (Basis::Cell, 0, 6), (Basis::Guard, 6, 6)]
        {
            let mut log = GrowthLog::new(None);
            log.note(&None, &[attack("r0", 1, 6)]);
            let both =
                [Attack { bps: first_now, ..attack("r0", 1, 6) }, Attack { basis, ..attack("r1", 1, 6) }];
            log.note(&None, &both);
            let peaks = log.page("").attacks.into_iter().map(|row| (row.peak.bps, row.reported_peak.bps));
            assert!(peaks.eq([(6, expected); 2]));
        }
    }
}

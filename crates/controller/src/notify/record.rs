//! The open attacks as of a place in each region's history. Both are saved, so that no verdict is missed or taken twice.
//!
//! Only a verdict ends an attack. A list of open attacks counts only where there is no place to go on from.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use floodwatch_client::{Client, Error, begun};
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::growth::Growth;
use floodwatch_model::names::RegionName;
use floodwatch_model::protection::RouteIndex;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Ended, Verdict};
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use super::floods::Open;
use super::mitigation::Mitigation;
use super::notice::Flood;

/// By their keys.
pub type Changed = Vec<(SmolStr, Flood)>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// From when a region with no place is read, by the cluster's clock.
    pub since_ms: Option<UnixMs>,
    pub places: BTreeMap<RegionName, Place>,
    pub open: Open,
}

/// The last verdict that was taken. Its epoch tells it from a restored ledger's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub seq: u64,
    pub epoch: Epoch,
}

/// A region as of one of its statuses.
pub struct Survey {
    place: Place,
    open: Open,
    passed: Changed,
}

impl Record {
    /// Ignores any but its region's next.
    pub fn on_verdict(
        &mut self,
        Verdict { region, seq, epoch, began, changed, ended, .. }: Verdict,
    ) -> Changed {
        let Some(place) = self.places.get_mut(&region).filter(|own| seq.checked_sub(1) == Some(own.seq))
        else {
            return Vec::new();
        };
        *place = Place { seq, epoch };
        let began = began.into_iter().map(|began| flood_of(&begun(began)));
        let mut floods = Vec::from_iter(began.filter(|(key, _)| !self.open.contains_key(key)));
        self.open.extend(floods.clone());
        for changed in changed {
            floods.extend(
                self.edit(&changed.id, changed.peak().reported, |own| {
                    own.vectors.clone_from(&changed.vectors)
                }),
            );
        }
        for ended in ended {
            floods.extend(self.edit(&ended.id, ended.peak().reported, |own| {
                own.ended_ms = Some(ended.ended_ms);
                own.first_began_ms = ended.began_ms.map(|date| std::mem::replace(&mut own.began_ms, date));
            }));
        }
        floods
    }

    /// A reported peak is the sum over its victim's regions, so each flood notes those.
    pub fn on_growth(&mut self, grown: &[Growth]) -> Changed {
        let mut regions =
            HashMap::<_, BTreeSet<_>>::from_iter(grown.iter().map(|it| (it.victim, BTreeSet::new())));
        for flood in self.open.values().take_while(|_| !grown.is_empty()) {
            if let Some(regions) = flood.victim.and_then(|victim| regions.get_mut(&victim)) {
                regions.insert(flood.region.clone());
            }
        }
        let note = |Growth { id, victim, reported_peak, .. }: &Growth| {
            let others = regions[victim].iter().filter(|&region| *region != id.region).cloned();
            self.edit(id, *reported_peak, |own| own.also_in.extend(others))
        };
        grown.iter().filter_map(note).collect()
    }

    pub fn on_routes(&mut self, routes: &RouteIndex) -> Changed {
        let review = |(key, flood): (&SmolStr, &mut Flood)| {
            let mitigation = Mitigation::of(flood, routes);
            (flood.mitigation != mitigation).then(|| {
                flood.mitigation = mitigation;
                (key.clone(), flood.clone())
            })
        };
        self.open.iter_mut().filter_map(review).collect()
    }

    /// Returns the flood as it is afterwards, if it was open.
    fn edit(
        &mut self,
        id: &AttackId,
        peak: Rate,
        change: impl FnOnce(&mut Flood),
    ) -> Option<(SmolStr, Flood)> {
        let (key, mut flood) = self.open.remove_entry(&format_smolstr!("{id}"))?;
        (flood.peak_pps, flood.peak_bps) = (flood.peak_pps.max(peak.pps), flood.peak_bps.max(peak.bps));
        change(&mut flood);
        if flood.ended_ms.is_none() {
            self.open.insert(key.clone(), flood.clone());
        }
        Some((key, flood))
    }

    /// Returns the floods that have passed unseen.
    pub fn on_survey(&mut self, region: RegionName, Survey { place, open, passed }: Survey) -> Changed {
        self.forget(&region);
        self.open.extend(open.into_iter().filter(|(_, flood)| flood.region == region));
        self.places.insert(region, place);
        passed
    }

    pub fn forget(&mut self, region: &RegionName) {
        self.places.remove(region);
        self.open.retain(|_, flood| flood.region != *region);
    }
}

/// Reads the region's open attacks, and those that have ended `since`.
pub async fn survey(client: &Client, status: RegionStatus, since: Epoch) -> Result<Survey, Error> {
    let RegionStatus { region, seq, epoch, alarm_open, .. } = status;
    let head = Place { seq: seq.unwrap_or(0), epoch: epoch.unwrap_or(since) };
    let (mut after, mut is_early_enough) = (head.seq, head.epoch <= since);
    while after > 0 && !is_early_enough {
        after = after.saturating_sub(1 + head.seq - after);
        let page = client.verdicts(&region, after).await?;
        is_early_enough = page.verdicts.first().is_some_and(|first| first.epoch <= since);
    }
    let (mut replay, mut passed) = (Record::default(), Vec::new());
    let (first, mut looked_up) = (after + 1, BTreeSet::new());
    while after < head.seq {
        let mut verdicts = client.verdicts(&region, after).await?.verdicts;
        verdicts.retain(|verdict| verdict.seq <= head.seq);
        after = verdicts.last().map_or(head.seq, |last| last.seq);
        for verdict in verdicts {
            // Only an attack's beginning has its customer and vectors.
            for Ended { id, .. } in &verdict.ended {
                if id.seq < first && looked_up.insert(id.seq) {
                    let page = client.verdicts(&region, id.seq.saturating_sub(1)).await?;
                    for earlier in page.verdicts.into_iter().filter(|own| own.seq < first) {
                        looked_up.insert(earlier.seq);
                        replay.open.extend(earlier.began.into_iter().map(|began| flood_of(&begun(began))));
                    }
                }
            }
            // It goes on past those that every server has lost.
            replay.places.insert(region.clone(), Place { seq: verdict.seq.saturating_sub(1), ..head });
            passed.extend(
                replay.on_verdict(verdict).into_iter().filter(|(_, own)| own.ended_ms > Some(since.start())),
            );
        }
    }
    let open = if alarm_open == Some(false) { Vec::new() } else { client.open_attacks_in(&region).await? };
    Ok(Survey { place: head, open: open.iter().map(flood_of).collect(), passed })
}

fn flood_of(attack: &Attack) -> (SmolStr, Flood) {
    let Rate { pps, bps } = attack.peak().reported.at_least(attack.size().reported);
    let flood = Flood {
        id: Some(attack.id.clone()),
        region: attack.region.clone(),
        victim: attack.victim,
        customer: attack.customer.clone(),
        vectors: attack.vectors.clone(),
        began_ms: attack.began_ms,
        first_began_ms: attack.first_began_ms,
        ended_ms: None,
        also_in: BTreeSet::new(),
        peak_pps: pps,
        peak_bps: bps,
        mitigation: None,
        routers: Vec::new(),
        confirmed_as: None,
    };
    (flood.key(), flood)
}

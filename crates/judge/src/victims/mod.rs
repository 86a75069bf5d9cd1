//! Decides from the senders' claims which victims are flooded.
//!
//! [`rule`] is the test, and [`tiers`] what it demands of each shape. Senders apply the same test to their own
//! routers, to know what is worth sending. The rest keeps their words, and says when an attack begins and ends.

pub mod carpet;
mod dossier;
mod ends;
mod groups;
mod room;
pub mod rule;
pub mod split;
mod timing;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{CellSize, Flood, Recorded, Unconfirmed, VictimNews};
use floodwatch_model::claim::{BadPage, Finding, Page, RosterTag};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::unconfirmed::UnconfirmedSighting;
pub use floodwatch_rule::{tiers, trim};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

use self::dossier::Dossier;
use self::ends::Trace;
use self::groups::{Groups, Owner};
use self::room::Sender;
pub(crate) use self::words::FRESH;
use self::words::{Sighting, Word};
use crate::unconfirmed::shortlist;

const UNCONFIRMED_EVERY: Duration = Duration::from_millis(240);

/// Judges one region's victims.
pub struct Judge {
    region: RegionName,
    groups: Groups,
    senders: FxHashMap<u64, Sender>,
    /// The senders' routers under the revision before.
    earlier: FxHashMap<RosterTag, Arc<[VantageId]>>,
    /// Its senders may then have other routers than it thinks, so it finds no calm.
    is_replaced: bool,
    /// A block comes before what it contains.
    dossiers: BTreeMap<IpNet, Dossier>,
    /// The keys with new words.
    stale: Vec<IpNet>,
    next_round: Mono,
    /// The longest calm that an open attack needs, as of the last round.
    hold_ms: u16,
    next_unconfirmed: Mono,
    has_unconfirmed: bool,
    witnesses: FxHashSet<VantageId>,
    /// Whether a confirmed flood has more entrances than are listed.
    has_more_witnesses: bool,
    /// How many keys have a confirmed flood that is in no open attack.
    unrecorded: usize,
}

impl Judge {
    pub fn new(region: RegionName, cells: &[&Cell], tolerance: Tolerance, list: Arc<PrefixList>) -> Self {
        let (senders, dossiers, stale, next_round, next_unconfirmed, witnesses) = Default::default();
        let groups = Groups::new(cells, tolerance, list);
        Self {
            region,
            groups,
            senders,
            earlier: FxHashMap::default(),
            is_replaced: false,
            dossiers,
            stale,
            next_round,
            hold_ms: 0,
            next_unconfirmed,
            has_unconfirmed: false,
            witnesses,
            has_more_witnesses: false,
            unrecorded: 0,
        }
    }

    /// Names the vantages of the region's other cells, whose floods this judge cannot find calm.
    pub fn beside(mut self, elsewhere: BTreeSet<VantageId>, division: u32) -> Self {
        (self.groups.elsewhere, self.groups.division) = (elsewhere, division);
        self
    }

    /// `sender` stands for one tracker, and `speaks_for` is its routers: sorted, and all of one cell.
    pub fn on_page(
        &mut self,
        now: Now,
        sender: u64,
        speaks_for: &[VantageId],
        stamp: UnixMs,
        page: &[u8],
    ) -> Result<(), BadPage> {
        let page = Page::decode(page)?;
        let from = self.senders.entry(sender).or_insert_with(|| Sender::new(speaks_for));
        // A sender takes a revision after its judges. Until then it cannot speak for the routers that it gains.
        let earlier = self.earlier.get(&page.roster).filter(|_| page.roster != from.roster);
        let is_roster_known = earlier.is_some() || page.roster == from.roster;
        let routers = match earlier {
            Some(had) => had.iter().copied().filter(|it| from.routers.binary_search(it).is_ok()).collect(),
            None => from.routers.clone(),
        };
        let unheard: Arc<[_]> = page.unheard.into();
        for claim in page.claims {
            let key = claim.key;
            let dossier = self.dossiers.get(&key);
            let held = dossier.and_then(|dossier| dossier.words.get(&sender));
            // Pages overtake each other, and clocks step back.
            let is_older =
                held.is_some_and(|held| stamp < held.stamp && now.mono.since(held.arrived) < FRESH);
            let is_open = dossier.is_some_and(Dossier::is_open);
            if is_older || held.is_none() && claim.parts.is_empty() && !is_open {
                continue;
            }
            let Some(owner) = dossier.map(|dossier| dossier.owner).or_else(|| self.groups.owner(key)) else {
                continue;
            };
            let is_a_key = carpet::key_of(key, self.groups.listed_length(owner)) == key && !is_too_wide(key);
            if dossier.is_none() && !is_a_key {
                continue;
            }
            from.refund(held.and_then(|held| held.charged));
            let charged = if is_open || claim.parts.is_empty() { Ok(None) } else { from.charge(&claim) };
            let Ok(charged) = charged else {
                // Its last word lapses, as if it had fallen silent.
                let held = self.dossiers.get_mut(&key).and_then(|dossier| dossier.words.get_mut(&sender));
                held.into_iter().for_each(|held| held.charged = None);
                continue;
            };
            let dossier = self.dossiers.entry(key).or_insert_with(|| Dossier::new(owner));
            let word = Word {
                routers: routers.clone(),
                is_roster_known,
                unheard: unheard.clone(),
                arrived: now.mono,
                stamp,
                claim,
                charged,
            };
            dossier.insert(sender, word);
            if !std::mem::replace(&mut dossier.is_stale, true) {
                self.stale.push(key);
            }
        }
        Ok(())
    }

    pub fn on_recorded(&mut self, recorded: &Recorded) {
        let (&Recorded::Open(Flood { victim: Some(victim), .. }) | &Recorded::Ended { victim, .. }) =
            recorded
        else {
            return;
        };
        let owner = self.groups.owner(victim).unwrap_or(Owner::NONE);
        let key = carpet::key_of(victim, self.groups.listed_length(owner));
        let dossier = self.dossiers.entry(key).or_insert_with(|| Dossier::new(owner));
        match recorded {
            Recorded::Open(flood) => {
                let is_late = self.groups.judged_since.is_none_or(|since| flood.since < since);
                dossier.on_open(victim, flood, is_late);
            }
            Recorded::Ended { at, .. } => dossier.on_ended(victim, *at),
        }
    }

    /// Call it after each batch of pages, and at least once a tick.
    pub fn poll(&mut self, now: Now) -> Option<VictimNews> {
        let (clocks, now) = (now, now.mono);
        self.groups.judged_since.get_or_insert(clocks.wall);
        let is_round = now >= self.next_round;
        if !is_round && self.stale.is_empty() {
            return None;
        }
        let mut keys = std::mem::take(&mut self.stale);
        if is_round {
            self.next_round = now + TICK * 9 / 10;
            self.expire(now);
            let holds = self.dossiers.values().flat_map(Dossier::traces).map(Trace::hold);
            self.hold_ms = holds.max().unwrap_or_default().as_millis() as u16;
            keys = self.dossiers.keys().copied().collect();
        }
        for &key in &keys {
            let dossier = self.dossiers.get_mut(&key).filter(|dossier| dossier.is_stale);
            if dossier.is_some_and(|dossier| !dossier.weigh(now, key, &self.groups)) {
                self.stale.push(key);
            }
        }
        let (mut floods, mut calms, mut holds) = (Vec::new(), Vec::new(), Vec::new());
        for key in keys {
            let Some(dossier) = self.dossiers.get(&key) else { continue };
            // A carpet that is seen speaks for its parts, if it has their vectors. Once it is recorded, it must
            // also have their cells, or it would lack their sizes. After that, what is left of it begins anew.
            let is_due = |part: &&Sighting| {
                let Finding { victim, ref vectors, .. } = part.finding;
                let speaks_for = |whole: &Sighting, is_recorded: bool| {
                    let has = |cell: &CellSize| whole.cells.iter().any(|own| own.cell == cell.cell);
                    whole.finding.victim.contains(&victim)
                        && vectors.iter().all(|vector| whole.finding.vectors.contains(vector))
                        && (!is_recorded || whole.cells.is_empty() || part.cells.iter().all(has))
                };
                let is_over =
                    |wider: &Dossier| wider.confirmed().any(|it| speaks_for(it, wider.covers(victim)));
                dossier.covers(victim) || !self.wider(key, dossier.owner).any(is_over)
            };
            let due: Vec<_> = dossier.confirmed().filter(is_due).map(|it| it.finding.victim).collect();
            let Some(dossier) = self.dossiers.get_mut(&key) else { continue };
            let flood = |victim| dossier.flood(clocks, victim, &self.groups, self.unrecorded);
            floods.extend(due.into_iter().filter_map(flood));
            // Words that keep coming are up to date only just as they are weighed, which a round may never meet.
            if is_round || dossier.is_weighed_at(now) {
                dossier.calms(now, &self.groups, &mut calms, &mut holds);
            }
        }
        calms.retain(|_| !self.is_replaced);
        let unconfirmed = (now >= self.next_unconfirmed).then(|| self.survey(now)).flatten();
        let is_news = !floods.is_empty() || !calms.is_empty() || !holds.is_empty() || unconfirmed.is_some();
        is_news.then(|| VictimNews { region: self.region.clone(), floods, calms, holds, unconfirmed })
    }

    /// Takes another prefix list, unless that says something new about the victim of an open attack. What it knows of
    /// other addresses with new terms is dropped, and their senders soon repeat it.
    pub fn relist(&mut self, next: &Arc<PrefixList>) -> bool {
        let last = &self.groups.list;
        let differs =
            |key: IpNet| last.is_empty() != next.is_empty() || last.longest(key) != next.longest(key);
        let differences = last.diff(next);
        let is_touched = |key: IpNet| {
            let first = differences.partition_point(|it| it.net < key);
            differs(key) || differences.get(first).is_some_and(|it| key.contains(&it.net))
        };
        if self.dossiers.iter().any(|(&key, dossier)| dossier.is_open() && is_touched(key)) {
            return false;
        }
        for (_, dossier) in self.dossiers.extract_if(.., |&key, _| differs(key)) {
            for (sender, word) in dossier.words {
                self.senders.entry(sender).and_modify(|sender| sender.refund(word.charged));
            }
        }
        self.groups.list = next.clone();
        true
    }

    pub fn set_maintenance(&mut self, out: Arc<std::collections::BTreeSet<VantageId>>) {
        self.groups.out = out;
    }

    /// No end waits for a router that has just been added, up to the time that `until` gives.
    pub fn set_joining(&mut self, until: impl Fn(VantageId) -> Option<Mono>) {
        let joining = self.groups.vantages().filter_map(|vantage| Some((vantage, until(vantage)?)));
        self.groups.joining = joining.collect();
    }

    /// Takes from the judge of the last revision who carried each open attack's flood, and when. Both must have
    /// been told of those attacks.
    pub fn succeed(&mut self, old: &mut Self) {
        old.is_replaced = true;
        self.groups.judged_since = old.groups.judged_since;
        let moved = self.groups.vantages().filter_map(|vantage| {
            self.groups.tag(vantage).filter(|&cell| old.groups.tag(vantage).is_some_and(|was| was != cell))
        });
        let gainers = moved.collect();
        let before =
            old.dossiers.values().flat_map(|dossier| dossier.traces().map(move |it| (it.victim, dossier)));
        let before = before.collect();
        self.dossiers.values_mut().for_each(|dossier| dossier.succeed(&before, &gainers));
    }

    /// Takes each sender's routers under the revision before.
    pub fn recall<'a>(&mut self, rosters: impl IntoIterator<Item = &'a [VantageId]>) {
        let tagged = |routers: &[VantageId]| (RosterTag::of(routers.iter().copied()), routers.into());
        self.earlier = rosters.into_iter().map(tagged).collect();
    }

    /// Whether the router carries a confirmed flood.
    pub fn is_witness(&self, vantage: VantageId) -> bool {
        self.witnesses.contains(&vantage)
    }

    pub fn may_be_entrance(&self, vantage: VantageId) -> bool {
        self.has_more_witnesses || self.is_witness(vantage)
    }

    /// Whether a confirmed flood is in no open attack.
    pub fn has_unrecorded(&self) -> bool {
        self.unrecorded > 0
    }

    pub fn hold_ms(&self) -> u16 {
        self.hold_ms
    }

    fn expire(&mut self, now: Mono) {
        let senders = &mut self.senders;
        let mut on_dropped =
            |sender, word: &Word| senders.get_mut(&sender).into_iter().for_each(|it| it.refund(word.charged));
        self.dossiers.retain(|_, dossier| dossier.expire(now, &mut on_dropped));
    }

    /// The dossiers of the blocks around `key`.
    fn wider(&self, key: IpNet, owner: Owner) -> impl Iterator<Item = &Dossier> {
        let lengths = carpet::block_lengths(key)
            .iter()
            .map(move |&length| length.max(self.groups.listed_length(owner)));
        let blocks = lengths.filter(move |&length| length < key.prefix_len());
        blocks.filter_map(move |length| self.dossiers.get(&IpNet::new(key.addr(), length).ok()?.trunc()))
    }

    /// Lists the witnesses, and the unconfirmed floods. An empty list is told only once.
    fn survey(&mut self, now: Mono) -> Option<Vec<Unconfirmed>> {
        self.next_unconfirmed = now + UNCONFIRMED_EVERY;
        let confirmed = || self.dossiers.values().flat_map(Dossier::confirmed);
        self.witnesses = confirmed().flat_map(|it| &it.entrances).map(|entrance| entrance.vantage).collect();
        self.has_more_witnesses = confirmed().any(|it| it.routers as usize > it.entrances.len());
        let unrecorded = self.dossiers.iter().filter(|&(&key, dossier)| {
            let around = || self.wider(key, dossier.owner).chain([dossier]);
            dossier.confirmed().any(|it| !around().any(|dossier| dossier.covers(it.finding.victim)))
        });
        self.unrecorded = unrecorded.count();
        let all = self.uncovered().filter_map(Dossier::unconfirmed);
        let list = shortlist(all.map(|(flood, entrances)| (flood, entrances.iter().map(|it| it.vantage))));
        let had = std::mem::replace(&mut self.has_unconfirmed, !list.is_empty());
        (had || self.has_unconfirmed).then_some(list)
    }

    /// Every unconfirmed flood, and not only those that a status has room for.
    pub fn unconfirmed_sightings(&self) -> Vec<UnconfirmedSighting> {
        self.uncovered().filter_map(|dossier| dossier.unconfirmed_sighting(&self.groups)).collect()
    }

    /// The keys with an unconfirmed flood that no wider flood stands for.
    fn uncovered(&self) -> impl Iterator<Item = &Dossier> {
        self.dossiers.iter().filter_map(|(&key, dossier)| {
            let (claim, _) = dossier.unconfirmed()?;
            let is_over = |wider: &Dossier| {
                wider.covers(claim.victim)
                    || wider.unconfirmed().is_some_and(|(it, _)| {
                        it.vantages >= claim.vantages && it.victim.contains(&claim.victim)
                    })
            };
            (!self.wider(key, dossier.owner).any(is_over)).then_some(dossier)
        })
    }
}

/// No sender seeks carpets in such a block, so only a liar would name it.
fn is_too_wide(key: IpNet) -> bool {
    carpet::block_lengths(key).iter().all(|&length| key.prefix_len() < length)
}

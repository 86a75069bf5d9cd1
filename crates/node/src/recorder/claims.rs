//! Records what the judges of all servers make of the senders' claims.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwatch_model::attack::{Recorded, VictimNews};
use floodwatch_model::finding::Finding;
use floodwatch_model::groups::{Guard, Limits};
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::{Mono, TICK, UnixMs};
use floodwatch_model::topology::{MAX_REGIONS, Topology};
use floodwatch_record::{Entry, Record, RegionState, State};
use ipnet::IpNet;

use super::keep::Keeper;
use super::{Context, Input, Offer, Outcome, TickNews};
use crate::absent;
use crate::action::Action;
use crate::attacks::Open;
use crate::clock::Time;
use crate::kept::Peak;
use crate::message::Item;
use crate::region::{Episode, Jury, Region, Source};
use crate::trust::Trust;

/// A judge repeats an unrecorded flood in each tick. Its peers need it less often.
const RELAY_EVERY: Duration = Duration::from_millis(250);
/// How many of a region's pending floods are repeated to the members in one tick: a verdict's worth.
const REPEATED_AT_ONCE: usize = 64;
/// How many are sent to a peer that returns. That is some 40 datagrams.
const GREETED_WITH: usize = 512;
/// So many fit the smallest part that a link splits news into.
const PEAKS_PER_ITEM: usize = 3;

#[derive(Clone)]
pub(super) struct Claims {
    topology: Arc<Topology>,
    me: ServerName,
    pub regions: BTreeMap<RegionName, Region>,
    /// The regions with verdicts that their pending floods have not been held against yet.
    unreviewed: BTreeSet<RegionName>,
    /// Whether this round has brought a new flood.
    is_urgent: bool,
    /// What this server's judges have said since the last tick, for its peers.
    relayed: Vec<Item>,
    /// The victims that were relayed lately, and until when they rest.
    resting: BTreeMap<(RegionName, Option<IpNet>), Mono>,
    pub keeper: Keeper,
}

impl Claims {
    pub(super) fn new(topology: Arc<Topology>, me: ServerName, time: Time, kept: Bytes) -> Self {
        let mut claims = Self {
            topology: topology.clone(),
            me,
            regions: BTreeMap::new(),
            unreviewed: BTreeSet::new(),
            is_urgent: false,
            relayed: Vec::new(),
            resting: BTreeMap::new(),
            keeper: Keeper::default(),
        };
        claims.set_topology(time.mono, topology);
        claims.take_kept(&State::default(), time, kept);
        claims
    }

    /// `state` already holds what the input brings to it.
    pub(super) fn take(&mut self, state: &State, input: Input, outcome: &mut Outcome) {
        match input {
            Input::Applied(now, Entry::Verdict(record)) => self.on_recorded(state, now, &record, outcome),
            Input::Applied(_, Entry::Maintenance(_) | Entry::Rescheduled(..)) | Input::QuorumIsBack => {
                self.unreviewed.extend(self.regions.keys().cloned());
            }
            Input::Restored(now, _) => {
                state.regions().for_each(|(name, _)| self.add_region(now, name));
                for (name, region) in &mut self.regions {
                    region.on_restored(state.region(name));
                    self.unreviewed.insert(name.clone());
                }
            }
            Input::Configured { now, topology, distrusted_since } => {
                if let Some(since) = distrusted_since {
                    self.drop_distrusted(now, &topology, since);
                }
                self.set_topology(now, topology);
            }
            Input::CalmIsVoid => self.regions.values_mut().for_each(Region::forget_calm),
            Input::PeerIsBack(time, peer) => outcome.greetings.push((peer, self.greeting(state, time))),
            Input::Kept(bytes) => self.on_kept(state, &bytes),
            Input::Finding(time, source, finding) => {
                if self.take_finding(state, time, &finding, source.schedule) {
                    outcome.urgent_for_all.push(Item::Finding(finding));
                }
            }
            Input::Victims(time, source, news) => self.on_victims(state, time, source, news, outcome),
            Input::Page { time, from, source, items, is_current } => {
                for item in items.iter().filter(|item| is_current || !item.rests_on_a_roster()) {
                    self.take_item(state, time, &from, source, item);
                }
            }
            Input::Applied(..) | Input::Runs(..) | Input::Tracked(..) => {}
        }
    }

    pub(super) fn finish(&mut self, state: &State, context: &Context, outcome: &mut Outcome) {
        let Context { time, contact, .. } = *context;
        if let Some(cached) = &context.tick {
            self.tick(state, context, cached, outcome);
        }
        for name in std::mem::take(&mut self.unreviewed) {
            let Some(region) = self.regions.get_mut(&name) else { continue };
            region.review(state.region(&name), time, contact);
            region.retain(time.mono, |episode| absent::counts(&self.topology, state, &name, episode));
        }
        if context.proposing.is_due(std::mem::take(&mut self.is_urgent)) {
            outcome.offer = Some(self.offer(state, context));
        }
        outcome.debts = self.regions.iter().map(|(name, region)| (name.clone(), region.debt())).collect();
    }

    pub(super) fn open_attacks(&self, name: &RegionName, state: &RegionState) -> Option<Vec<Open>> {
        Some(self.regions.get(name)?.snapshot(state))
    }

    fn tick(&mut self, state: &State, context: &Context, cached: &BTreeSet<CellName>, outcome: &mut Outcome) {
        let Context { time, contact, .. } = *context;
        let (mut for_all, mut for_voters) = (std::mem::take(&mut self.relayed), Vec::new());
        self.resting.retain(|_, until| time.mono < *until);
        for (name, region) in &mut self.regions {
            let own = state.region(name);
            region.set_cached(|cell| cached.contains(cell));
            region.tick(own, time, contact);
            region.retain(time.mono, |episode| absent::counts(&self.topology, state, name, episode));
            outcome
                .actions
                .extend(region.ask(own, time).into_iter().map(|it| Action::Recorded(name.clone(), it)));
            for_all.extend(to_peaks(name, &region.take_peaks(own)));
            let word = Some(region.word(own, time.best)).filter(|word| !word.is_empty() && context.is_voting);
            for_all.extend(word.map(|word| Item::Word(name.clone(), word)));
            if region.stalled_for(time.mono) >= TICK {
                for_voters.extend(to_pending(name, region.owed()).take(REPEATED_AT_ONCE));
            }
        }
        // A tick reviews every region.
        self.unreviewed.clear();
        outcome.tick_news =
            Some(TickNews { for_all, for_voters, keep: self.keep_pending(state, time, contact) });
    }

    fn offer(&self, state: &State, context: &Context) -> Offer {
        let (time, mut offer) =
            (context.time, Offer { after_slot: context.slot, entries: Vec::new(), next_turn: None });
        let Some((others, needed)) = &context.jury else { return offer };
        let jury = Jury { others: others.iter().collect(), needed: *needed };
        let verdicts = self
            .regions
            .iter()
            .filter_map(|(name, region)| region.next_verdict(state.region(name), time, &jury));
        offer.entries = verdicts.map(|record| Entry::Verdict(record).into()).collect();
        let waiting = self.regions.iter().filter(|(_, region)| region.is_owed());
        let turns = waiting.map(|(name, region)| region.next_turn(state.region(name), time));
        offer.next_turn = turns.filter(|&turn| turn > time.mono).min();
        offer
    }

    fn set_topology(&mut self, now: Mono, topology: Arc<Topology>) {
        for name in topology.regions() {
            self.regions
                .entry(name.clone())
                .or_insert_with(|| Region::new(name.clone(), topology.clone(), now));
        }
        self.regions.values_mut().for_each(|region| region.set_topology(topology.clone()));
        self.topology = topology;
    }

    /// Drops the floods that began since then, where `next` might not have found them.
    fn drop_distrusted(&mut self, now: Mono, next: &Topology, since: UnixMs) {
        let trust = Trust { before: &self.topology, next };
        let is_unapplied = next.version() < self.topology.version();
        for (name, region) in &mut self.regions {
            let is_distrusted = trust.is_less_in(name);
            let is_listed_otherwise = |victim| listings(next, victim).ne(listings(&self.topology, victim));
            region.retain(now, |episode| {
                let is_doubtful = is_distrusted && !trust.still_shows(name, episode)
                    || is_unapplied && episode.begin.victim.is_some_and(is_listed_otherwise);
                episode.begin.began < since || !is_doubtful
            });
        }
    }

    fn on_recorded(&mut self, state: &State, now: Mono, record: &Record, outcome: &mut Outcome) {
        let name = &record.region;
        self.add_region(now, name);
        self.regions.get_mut(name).into_iter().for_each(|region| region.on_recorded(now, record));
        self.unreviewed.insert(name.clone());
        let state = state.region(name);
        // A flood that was recorded late must not pass for the end of a newer attack on the same victim.
        let ended = record.ended.iter().filter(|end| state.key_of(end.last.victim).is_none());
        let ended =
            ended.filter_map(|end| Some(Recorded::Ended { victim: end.last.victim?, at: end.calm_until }));
        let keys =
            record.keyed_begins().map(|(key, _)| key).chain(record.changed.iter().map(|change| change.key));
        let open = keys.filter_map(|key| state.open().get(&key)).filter(|begin| begin.victim.is_some());
        let told = ended.chain(open.map(|begin| Recorded::Open(begin.to_flood())));
        outcome.actions.extend(told.map(|recorded| Action::Recorded(name.clone(), recorded)));
    }

    fn on_victims(
        &mut self,
        state: &State,
        time: Time,
        source: Source,
        news: VictimNews,
        outcome: &mut Outcome,
    ) {
        let (VictimNews { region: name, floods, calms, holds, .. }, me) = (news, self.me.clone());
        for flood in floods {
            if !absent::flood_counts(&self.topology, state, &name, &flood, source) {
                continue;
            }
            let is_new =
                self.tell(state, time, &name, |region, own| region.on_flood(own, time, &flood, source));
            let rest = self.resting.entry((name.clone(), flood.victim)).or_default();
            if is_new || time.mono >= *rest {
                *rest = time.mono + RELAY_EVERY;
                let items = if is_new { &mut outcome.urgent_for_all } else { &mut self.relayed };
                items.push(Item::Flood(name.clone(), flood));
            }
        }
        let holds = holds.into_iter().map(|hold| Item::Hold(name.clone(), hold));
        for item in holds.chain(calms.into_iter().map(|calm| Item::Calm(name.clone(), calm))) {
            self.take_item(state, time, &me, source, &item);
            self.relayed.push(item);
        }
    }

    fn take_item(&mut self, state: &State, time: Time, from: &ServerName, source: Source, item: &Item) {
        match item {
            Item::Finding(finding) => _ = self.take_finding(state, time, finding, source.schedule),
            Item::Flood(name, flood) if absent::flood_counts(&self.topology, state, name, flood, source) => {
                self.tell(state, time, name, |region, own| region.on_flood(own, time, flood, source));
            }
            Item::Pending(name, episode) if absent::counts(&self.topology, state, name, episode) => {
                self.tell(state, time, name, |region, own| region.on_kept(own, time, episode.clone()));
            }
            Item::Peaks(name, peaks) => self.take_peaks(state, time, name, peaks),
            Item::Calm(name, calm) if let Some(region) = self.regions.get_mut(name) => {
                region.on_calm(state.region(name), time, calm, source.said);
            }
            Item::Hold(name, hold) if let Some(region) = self.regions.get_mut(name) => {
                region.on_hold(state.region(name), time, hold);
            }
            Item::Word(name, keys) if let Some(region) = self.regions.get_mut(name) => {
                region.on_word(state.region(name), time, from, keys, source.said);
            }
            // The node takes the other kinds itself.
            _ => {}
        }
    }

    /// Returns whether it is of a new flood.
    fn take_finding(&mut self, state: &State, time: Time, finding: &Finding, schedule: u64) -> bool {
        absent::finding_counts(&self.topology, state, finding, schedule)
            && self.tell(state, time, &finding.region, |region, own| {
                region.on_finding(own, time, finding, schedule)
            })
    }

    pub(super) fn take_peaks(&mut self, state: &State, time: Time, name: &RegionName, peaks: &[Peak]) {
        self.add_region(time.mono, name);
        if let Some(region) = self.regions.get_mut(name) {
            region.on_peaks(state.region(name), peaks);
        }
    }

    /// `news` says whether it was of a new flood. That is acted on at once, and all else at the next tick.
    pub(super) fn tell(
        &mut self,
        state: &State,
        time: Time,
        name: &RegionName,
        news: impl FnOnce(&mut Region, &RegionState) -> bool,
    ) -> bool {
        self.add_region(time.mono, name);
        let is_new = self.regions.get_mut(name).is_some_and(|region| news(region, state.region(name)));
        self.is_urgent |= is_new;
        is_new
    }

    /// A peer that returns may make a quorum at once, and would then date these floods by what little it has seen.
    fn greeting(&self, state: &State, time: Time) -> Vec<Item> {
        let kept = self.regions.iter().flat_map(|(name, region)| to_pending(name, region.kept(time)));
        let mut items: Vec<_> = kept.take(GREETED_WITH).collect();
        for (name, region) in &self.regions {
            items.extend(region.kept_holds().take(GREETED_WITH).map(|hold| Item::Hold(name.clone(), hold)));
            items.extend(to_peaks(name, &region.shown_peaks(state.region(name))));
        }
        items
    }

    /// In a rolling change, a flood may come from a region that this server does not have yet.
    fn add_region(&mut self, now: Mono, name: &RegionName) {
        if !self.regions.contains_key(name) && self.regions.len() < 4 * MAX_REGIONS {
            self.regions.insert(name.clone(), Region::new(name.clone(), self.topology.clone(), now));
        }
    }
}

/// Only this server can tell whether evidence was ahead when it came, so that waits for the time.
fn to_pending<'a>(
    name: &RegionName,
    floods: impl Iterator<Item = &'a Episode>,
) -> impl Iterator<Item = Item> {
    floods
        .filter(|episode| episode.ahead.is_none())
        .map(|episode| Item::Pending(name.clone(), episode.clone()))
}

fn to_peaks(name: &RegionName, peaks: &[Peak]) -> impl Iterator<Item = Item> {
    peaks.chunks(PEAKS_PER_ITEM).map(|some| Item::Peaks(name.clone(), some.to_vec()))
}

/// The listed prefixes around a victim, with what decides whether it is flooded.
fn listings(topology: &Topology, victim: IpNet) -> impl Iterator<Item = (IpNet, Limits, &[Guard])> {
    topology.prefixes().around(victim).map(|prefix| (prefix.net, prefix.limits, &prefix.guards[..]))
}

/// What the judges must be told after a jump to a checkpoint.
pub(super) fn told_after_restore(old: &State, new: &State) -> Vec<Action> {
    let mut told = Vec::new();
    for (name, new) in new.regions() {
        let gone = old.region(name).open().iter().filter(|(key, _)| !new.open().contains_key(key));
        for (victim, began) in gone.filter_map(|(_, begin)| Some((begin.victim?, begin.began))) {
            let at = new.spans_around(victim).map(|span| span.to).max().unwrap_or(began);
            told.push(Action::Recorded(name.clone(), Recorded::Ended { victim, at }));
        }
        let open = new.open().values().filter(|begin| begin.victim.is_some());
        told.extend(open.map(|begin| Action::Recorded(name.clone(), Recorded::Open(begin.to_flood()))));
    }
    told
}

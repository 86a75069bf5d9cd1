//! What the judges say: this server's own, whose word is passed on, and its peers'.

use std::time::Duration;

use floodwatch_model::attack::VictimNews;
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::{Now, TICK};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::{CellView, VantageView};
use floodwatch_model::wire::note::Relearn;
use floodwatch_record::RegionState;

use super::{Node, RelearnError};
use crate::absent;
use crate::action::Action;
use crate::clock::Time;
use crate::kept::Peak;
use crate::message::{Body, Item, PAGE_BYTES, Page, paginate};
use crate::region::{Episode, Region, Source, episode_of};
use crate::views::{MAX_UNCONFIRMED, STATES_PER_PART, States};

/// A peer sends news in every second tick at least, so this much silence is no accident.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);
/// How many of a region's pending floods are repeated to the members in one tick: a verdict's worth.
const REPEATED_AT_ONCE: usize = 64;
/// How many are sent to a peer that returns. That is some 40 datagrams.
const GREETED_WITH: usize = 512;
/// So many fit the smallest part that a link splits news into.
const PEAKS_PER_ITEM: usize = 3;

impl Node {
    /// Takes a finding about whole links, from one of this server's own judges.
    pub fn on_finding(&mut self, now: Now, finding: Finding) {
        if finding.ruling == Ruling::Clear && self.lacked_revision(now.mono).is_some() {
            return;
        }
        let time = self.time(now);
        if let Some(is_new) = self.take_finding(time, &finding, self.judges_schedule(now.mono)) {
            self.own_finding(now, time, &finding);
            self.outbox.add_finding(now.mono, finding, is_new);
        }
    }

    /// Takes what one of this server's own judges says about a region's victims.
    pub fn on_victims(&mut self, now: Now, news: VictimNews) {
        let (VictimNews { region: name, floods, calms, holds, unconfirmed }, time) = (news, self.time(now));
        let source = self.source(time);
        for flood in floods {
            if !self.counts(&name, || Episode::of(&flood, source)) {
                continue;
            }
            let is_new = self.tell(time, &name, |region, state| region.on_flood(state, time, &flood, source));
            self.outbox.add_flood(now.mono, &name, flood, is_new);
        }
        let is_current = self.lacked_revision(now.mono).is_none();
        let calms = calms.into_iter().filter(|_| is_current).map(|calm| Item::Calm(name.clone(), calm));
        let holds = holds.into_iter().map(|hold| Item::Hold(name.clone(), hold));
        let unconfirmed = unconfirmed.map(|mut list| {
            list.truncate(MAX_UNCONFIRMED);
            Item::Unconfirmed(name.clone(), list)
        });
        holds.chain(calms).chain(unconfirmed).for_each(|item| self.take_own(time, item));
    }

    /// Takes the gauges of one of this server's own judges, about four times a second.
    pub fn on_view(&mut self, now: Now, view: CellView) {
        let time = self.time(now);
        self.take_own(time, Item::View(view));
    }

    /// Takes the states of a cell's vantages, in the order of its roster, about once a second.
    pub fn on_states(&mut self, now: Now, cell: &CellName, states: &[VantageView]) {
        let time = self.time(now);
        for (part, number) in states.chunks(STATES_PER_PART).zip(0..) {
            self.take_own(time, Item::States(cell.clone(), number, States::pack(part)));
        }
    }

    /// Passes an operator's order to each judge of the cell, and returns those that are reachable.
    pub fn relearn(
        &mut self,
        now: Now,
        cell: &CellName,
        force: bool,
    ) -> Result<Vec<ServerName>, RelearnError> {
        let time = self.time(now);
        let found = self.topology.cells().iter().find(|c| c.name == *cell);
        let found = found.ok_or_else(|| RelearnError::UnknownCell(cell.clone()))?;
        let is_open = self.state.region(&found.region).key_of(None).is_some();
        if !force && (is_open || self.grounds(&found.region).links.flood(time).is_some()) {
            return Err(RelearnError::AlarmOpen(found.region.clone()));
        }
        let judges = found.judges.clone();
        let order = Item::Relearn(cell.clone(), force);
        if judges.contains(&self.me) {
            self.take(time, &self.me.clone(), self.source(time), &order);
        }
        self.send_items(now, time, &judges, vec![order], Body::Order);
        Ok(judges.into_iter().filter(|judge| self.readiness(now, judge).is_some()).collect())
    }

    /// None for a server that cannot be reached.
    pub(super) fn readiness(&self, now: Now, server: &ServerName) -> Option<bool> {
        if *server == self.me {
            return Some(self.is_ready(now));
        }
        let peer = self.peers.get(server).filter(|(heard, _)| now.mono.since(*heard) < UNREACHABLE_AFTER);
        peer.map(|&(_, is_ready)| is_ready)
    }

    pub(super) fn on_page(&mut self, now: Now, from: &ServerName, page: &Page) {
        self.peers.insert(from.clone(), (now.mono, page.is_ready));
        let time = self.time(now);
        let source = Source { said: page.said, schedule: page.schedule };
        // A judge with another roster may be calm for want of the routers that it does not know, or believe routers
        // and keys that the revision in force does not.
        let is_current = self.is_current(now.mono, page.revision, page.is_ready);
        let items = page.items.iter().filter(|item| is_current || !(item.is_calm() || item.is_flood()));
        items.for_each(|item| self.take(time, from, source, item));
    }

    fn source(&self, time: Time) -> Source {
        Source { said: time.best, schedule: self.judges_schedule(time.mono) }
    }

    /// Whether a flood stands without the routers that were in maintenance.
    fn counts(&self, name: &RegionName, episode: impl FnOnce() -> Episode) -> bool {
        self.maintenance().number == 0 || absent::counts(&self.topology, &self.state, name, &episode())
    }

    fn take_own(&mut self, time: Time, item: Item) {
        self.take(time, &self.me.clone(), self.source(time), &item);
        self.outbox.add(item);
    }

    fn take(&mut self, time: Time, from: &ServerName, source: Source, item: &Item) {
        let Source { said, schedule } = source;
        match item {
            Item::Finding(finding) => _ = self.take_finding(time, finding, schedule),
            Item::Flood(name, flood) => {
                if self.counts(name, || Episode::of(flood, source)) {
                    self.tell(time, name, |region, state| region.on_flood(state, time, flood, source));
                }
            }
            Item::Pending(name, episode) => {
                if self.counts(name, || episode.clone()) {
                    self.tell(time, name, |region, state| region.on_kept(state, time, episode.clone()));
                }
            }
            Item::Runs(stamp, page) => self.take_runs(time, *stamp, page.clone()),
            Item::Peaks(name, peaks) => self.take_peaks(time, name, peaks),
            Item::Calm(name, calm) => {
                if let Some(region) = self.regions.get_mut(name) {
                    region.on_calm(self.state.region(name), time, calm, said);
                }
            }
            Item::Hold(name, hold) => {
                if let Some(region) = self.regions.get_mut(name) {
                    region.on_hold(self.state.region(name), time, hold);
                }
            }
            Item::Word(name, keys) => {
                if let Some(region) = self.regions.get_mut(name) {
                    region.on_word(self.state.region(name), time, from, keys, said);
                }
            }
            Item::Unconfirmed(name, list) => self.views.add_unconfirmed(time.mono, from, name, list),
            Item::View(view) => self.views.add_view(time.mono, from, view),
            Item::States(cell, part, states) => {
                self.views.add_states(time.mono, from, (cell.clone(), *part), states)
            }
            Item::Relearn(cell, force) => {
                self.actions.push_back(Action::Relearn(cell.clone(), Relearn { at: said, is_forced: *force }))
            }
            Item::Given(given) => self.want_order(given.clone()),
            Item::Maintenance(schedule) => self.want_maintenance(schedule.clone()),
            Item::Revision(revision) => {
                if self.wanted_version.as_ref().is_none_or(|wanted| wanted.number < revision.number) {
                    self.wanted_version = Some(revision.clone());
                }
            }
        }
    }

    /// Whether it is of a new flood. None if it does not count.
    fn take_finding(&mut self, time: Time, finding: &Finding, schedule: u64) -> Option<bool> {
        #[cfg(feature = "planted")]
        let finding = &*crate::planted::bend(self.bug, finding);
        let name = &finding.region;
        if let Some(folding) = &mut self.folding {
            folding.regions.get_mut(name)?.links.on_finding(finding);
            return Some(false);
        }
        (finding.ruling == Ruling::Clear || self.counts(name, || episode_of(finding, schedule)))
            .then(|| self.tell(time, name, |region, state| region.on_finding(state, time, finding, schedule)))
    }

    pub(super) fn take_peaks(&mut self, time: Time, name: &RegionName, peaks: &[Peak]) {
        self.add_region(time.mono, name);
        self.regions
            .get_mut(name)
            .into_iter()
            .for_each(|region| region.on_peaks(self.state.region(name), peaks));
    }

    /// `news` says whether it was of a new flood. That is acted on at once, and all else at the next tick.
    pub(super) fn tell(
        &mut self,
        time: Time,
        name: &RegionName,
        news: impl FnOnce(&mut Region, &RegionState) -> bool,
    ) -> bool {
        self.add_region(time.mono, name);
        let is_new = self.regions.get_mut(name).is_some_and(|region| news(region, self.state.region(name)));
        if is_new && !self.log.is_deciding() {
            self.proposal_due = Some(time.mono);
        }
        is_new
    }

    pub(super) fn send_urgent(&mut self, now: Now) {
        let items = self.outbox.take_urgent();
        if !items.is_empty() {
            let time = self.time(now);
            self.send_items(now, time, &self.servers(), items, Body::Urgent);
        }
    }

    /// A peer that returns may make a quorum at once, and would then date these floods by what little it has seen.
    pub(super) fn greet(&mut self, now: Now, peer: &ServerName) {
        let time = self.time(now);
        let kept = self.regions.iter().flat_map(|(name, region)| to_pending(name, region.kept(time)));
        let mut items: Vec<_> = kept.take(GREETED_WITH).collect();
        for (name, region) in &self.regions {
            items.extend(region.kept_holds().take(GREETED_WITH).map(|hold| Item::Hold(name.clone(), hold)));
            items.extend(to_peaks(name, &region.shown_peaks(self.state.region(name))));
        }
        if !items.is_empty() {
            self.send_items(now, time, std::slice::from_ref(peer), items, Body::Urgent);
        }
    }

    pub(super) fn send_news(&mut self, now: Now, time: Time) {
        let mut news = self.outbox.take_news(now.mono);
        let mut repeats = Vec::new();
        for (name, region) in &mut self.regions {
            news.extend(to_peaks(name, &region.take_peaks(self.state.region(name))));
            let word = Some(region.word(self.state.region(name), time.best))
                .filter(|word| !word.is_empty() && self.log.is_voting());
            news.extend(word.map(|word| Item::Word(name.clone(), word)));
            if region.stalled_for(now.mono) >= TICK {
                repeats.extend(to_pending(name, region.owed()).take(REPEATED_AT_ONCE));
            }
        }
        self.wanted_version = self.wanted_version.take().filter(|wanted| self.is_owed(wanted));
        repeats.extend(self.wanted_version.clone().map(Item::Revision));
        repeats.extend(self.owed_orders(time.best).into_iter().map(Item::Given));
        repeats.extend(self.owed_maintenance().map(Item::Maintenance));
        // Even with no items it carries the clocks.
        let members = self.log.members();
        let (members, learners): (Vec<_>, Vec<_>) = self
            .servers()
            .into_iter()
            .partition(|it| members.is_none_or(|members| members.all().any(|m| m == it)));
        if let Some(digest) = (!learners.is_empty()).then(|| self.outbox.digest(&news)).flatten() {
            self.send_items(now, time, &learners, digest, Body::News);
        }
        self.send_items(now, time, &members, news, Body::News);
        if !repeats.is_empty() {
            let voters: Vec<_> =
                self.log.members().iter().flat_map(|members| &members.voters).cloned().collect();
            self.send_items(now, time, &voters, repeats, Body::News);
        }
    }

    /// Those of the configuration, and the members, which may be ahead of it or behind.
    fn servers(&self) -> Vec<ServerName> {
        let mut servers: Vec<_> = self.topology.servers().iter().map(|server| server.name.clone()).collect();
        servers.extend(self.log.members().iter().flat_map(|members| members.all()).cloned());
        servers.sort_unstable();
        servers.dedup();
        servers
    }

    pub(super) fn send_items(
        &mut self,
        now: Now,
        time: Time,
        to: &[ServerName],
        items: Vec<Item>,
        body: fn(Page) -> Body,
    ) {
        let (is_ready, me, Source { said, schedule }) =
            (self.is_ready(now), self.me.clone(), self.source(time));
        let (pages, revision) = (paginate(items, PAGE_BYTES), self.topology.version());
        // A peer's pages go together, so that it wakes once for them.
        for to in to.iter().filter(|&to| *to != me) {
            for items in &pages {
                self.send(
                    now,
                    to.clone(),
                    body(Page { is_ready, said, schedule, revision, items: items.clone() }),
                );
            }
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

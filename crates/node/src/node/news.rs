//! What the judges say: this server's own, whose word is passed on, and its peers'.

use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::{LEASE, Now};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::{CellView, VantageView};
use floodwatch_model::wire::note::Relearn;

use super::recording::Need;
use super::{Node, RelearnError};
use crate::absent;
use crate::action::Action;
use crate::clock::Time;
use crate::message::{Body, Item, PAGE_BYTES, Page, Source, paginate};
use crate::recorder::{Input, TickNews};
use crate::views::{MAX_UNCONFIRMED, STATES_PER_PART, States};

/// A peer sends news in every second tick at least, so this much silence is no accident.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(500);

impl Node {
    /// Takes a finding about whole links, from one of this server's own judges.
    pub fn on_finding(&mut self, now: Now, finding: Finding) {
        if finding.ruling == Ruling::Clear && self.lacked_revision(now.mono).is_some() {
            return;
        }
        let time = self.time(now);
        // It has waited while this process stood still, and would pass for the present, or for a clock that is wrong.
        if finding.seen + LEASE < now.wall.min(time.best) {
            return;
        }
        let source = self.source(time);
        if self.note_finding(time, &finding, source.schedule) {
            let need = if finding.ruling == Ruling::Attack { Need::Urgent(1) } else { Need::FirstHand(1) };
            self.recording.add(Input::Finding(time, source, finding.clone()), need);
            self.outbox.add_finding(now.mono, finding);
        }
    }

    /// Takes the floods that too few routers confirm, from one of this server's own judges.
    pub fn on_unconfirmed(&mut self, now: Now, region: RegionName, mut list: Vec<Unconfirmed>) {
        let time = self.time(now);
        list.truncate(MAX_UNCONFIRMED);
        self.take_own(time, Item::Unconfirmed(region, list));
    }

    /// Tells the other servers of a few of the unconfirmed floods that this server's judge has.
    pub fn share_sightings(&mut self, region: &RegionName, few: Vec<UnconfirmedSighting>) {
        for sighting in few.into_iter().take(MAX_UNCONFIRMED) {
            self.outbox.add(Item::Sighting(region.clone(), sighting));
        }
    }

    /// What the other servers have shared since the last call.
    pub fn take_shared_sightings(&mut self) -> Vec<(RegionName, UnconfirmedSighting)> {
        std::mem::take(&mut self.views.shared_sightings)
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
        if !force && (is_open || self.grounds[&found.region].links.is_flooded(time)) {
            return Err(RelearnError::AlarmOpen(found.region.clone()));
        }
        let judges = found.judges.clone();
        let order = Item::Relearn(cell.clone(), force);
        if judges.contains(&self.me) {
            self.take(time, &self.me.clone(), self.source(time), &order);
        }
        self.send_items(now, self.source(time), &judges, vec![order], Body::Order);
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

    pub(super) fn on_page(&mut self, now: Now, from: &ServerName, page: &Page, is_urgent: bool) {
        self.peers.insert(from.clone(), (now.mono, page.is_ready));
        let time = self.time(now);
        let source = Source { said: page.said, schedule: page.schedule };
        // A judge with another roster may be calm for want of the routers that it does not know, or believe routers
        // and keys that the revision in force does not.
        let is_current = self.is_current(now.mono, page.revision, page.is_ready);
        // A server that was started on another deployment's folder has that one's floods in its outbox.
        let items = match page.ledger.zip(self.ledger_tag()) {
            Some((theirs, own)) if theirs != own => {
                page.items.iter().filter(|item| !matches!(item, Item::Runs(..))).cloned().collect()
            }
            _ => page.items.clone(),
        };
        let counted = items.iter().filter(|item| is_current || !item.rests_on_a_roster());
        counted.for_each(|item| self.take(time, from, source, item));
        if is_current {
            let need = if is_urgent { Need::Urgent(items.len()) } else { Need::Routine(items.len()) };
            self.recording.add(Input::PeersNews(time, items), need);
        }
    }

    fn ledger_tag(&self) -> Option<[u8; 3]> {
        self.log.members()?.ledger.0.first_chunk().copied()
    }

    pub(super) fn source(&self, time: Time) -> Source {
        Source { said: time.best, schedule: self.judges_schedule(time.mono) }
    }

    fn take_own(&mut self, time: Time, item: Item) {
        self.take(time, &self.me.clone(), self.source(time), &item);
        self.outbox.add(item);
    }

    fn take(&mut self, time: Time, from: &ServerName, source: Source, item: &Item) {
        let Source { said, schedule } = source;
        match item {
            Item::Finding(finding) => _ = self.note_finding(time, finding, schedule),
            Item::Runs(stamp, page) => self.note_runs(time, *stamp, page),
            Item::Unconfirmed(name, list) => self.views.add_unconfirmed(time.mono, from, name, list),
            Item::Sighting(name, sighting) => self.views.add_shared_sighting(name, sighting),
            Item::View(view) => self.views.add_view(time.mono, from, view),
            Item::States(cell, part, states) => {
                self.views.add_states(time.mono, from, (cell.clone(), *part), states)
            }
            Item::Relearn(cell, force) => {
                self.actions.push_back(Action::Relearn(cell.clone(), Relearn { at: said, is_forced: *force }))
            }
            Item::Given(given, stamp) => self.want_order((given.clone(), *stamp)),
            Item::Maintenance(schedule) => self.want_maintenance(schedule.clone()),
            Item::Revision(revision) => {
                if self.wanted_version.as_ref().is_none_or(|wanted| wanted.number < revision.number) {
                    self.wanted_version = Some(revision.clone());
                }
            }
        }
    }

    /// Notes what it means for its region's lease. Returns whether it counts.
    fn note_finding(&mut self, time: Time, finding: &Finding, schedule: u64) -> bool {
        #[cfg(feature = "planted")]
        let finding = &*crate::planted::bend(self.bug, finding);
        let counts = absent::finding_counts(&self.topology, &self.state, finding, schedule);
        if let Some(grounds) =
            self.grounds.get_mut(&finding.region).filter(|_| counts && !time.is_future(finding.seen))
        {
            grounds.links.on_finding(finding);
            if finding.ruling == Ruling::Attack {
                grounds.on_doubt(time.mono);
            }
        }
        counts
    }

    pub(super) fn send_urgent(&mut self, now: Now, source: Source, to: &[ServerName], items: Vec<Item>) {
        if !items.is_empty() {
            self.send_items(now, source, to, items, Body::Urgent);
        }
    }

    /// Sends the recorder's part of a tick by itself, if it has come after the rest has gone.
    pub(super) fn send_late_news(&mut self, now: Now) {
        let Some((source, TickNews { for_all, keep })) = self.recording.tick_news.take() else {
            return;
        };
        let (members, learners) = self.members_and_learners();
        if !learners.is_empty() {
            self.outbox.add_to_digest(&for_all);
        }
        if !for_all.is_empty() {
            self.send_items(now, source, &members, for_all, Body::News);
        }
        self.actions.extend(keep.map(Action::Keep));
    }

    pub(super) fn send_news(&mut self, now: Now, time: Time) {
        let recorders = self.recording.tick_news.take().map(|(_, news)| news);
        let TickNews { for_all, keep } = recorders.unwrap_or_default();
        let (mut news, source) = (self.outbox.take_news(now.mono), self.source(time));
        news.extend(for_all);
        self.wanted_version = self.wanted_version.take().filter(|wanted| self.is_owed(wanted));
        let mut repeats = Vec::from_iter(self.wanted_version.clone().map(Item::Revision));
        repeats
            .extend(self.owed_orders(time.best).into_iter().map(|(given, stamp)| Item::Given(given, stamp)));
        repeats.extend(self.owed_maintenance().map(Item::Maintenance));
        // Even with no items it carries the clocks.
        let (members, learners) = self.members_and_learners();
        if let Some(digest) = (!learners.is_empty()).then(|| self.outbox.digest(&news)).flatten() {
            self.send_items(now, source, &learners, digest, Body::News);
        }
        self.send_items(now, source, &members, news, Body::News);
        if !repeats.is_empty() {
            self.send_items(now, source, &self.voters(), repeats, Body::News);
        }
        self.actions.extend(keep.map(Action::Keep));
    }

    fn members_and_learners(&self) -> (Vec<ServerName>, Vec<ServerName>) {
        let members = self.log.members();
        self.servers()
            .into_iter()
            .partition(|it| members.is_none_or(|members| members.all().any(|m| m == it)))
    }

    pub(super) fn voters(&self) -> Vec<ServerName> {
        self.log.members().iter().flat_map(|members| &members.voters).cloned().collect()
    }

    /// Those of the configuration, and the members, which may be ahead of it or behind.
    pub(super) fn servers(&self) -> Vec<ServerName> {
        let mut servers: Vec<_> = self.topology.servers().iter().map(|server| server.name.clone()).collect();
        servers.extend(self.log.members().iter().flat_map(|members| members.all()).cloned());
        servers.sort_unstable();
        servers.dedup();
        servers
    }

    pub(super) fn send_items(
        &mut self,
        now: Now,
        Source { said, schedule }: Source,
        to: &[ServerName],
        items: Vec<Item>,
        body: fn(Page) -> Body,
    ) {
        let (is_ready, me) = (self.is_ready(now), self.me.clone());
        let (pages, revision) = (paginate(items, PAGE_BYTES), self.topology.version());
        // A peer's pages go together, so that it wakes once for them.
        for to in to.iter().filter(|&to| *to != me) {
            for items in &pages {
                self.send(
                    now,
                    to.clone(),
                    body(Page {
                        is_ready,
                        said,
                        schedule,
                        revision,
                        ledger: self.ledger_tag(),
                        items: items.clone(),
                    }),
                );
            }
        }
    }
}

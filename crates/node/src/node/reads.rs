//! What readers are told: feeds, the open attacks, and the gauges.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::{ReadId, Standing};
use floodwatch_model::attack::{Unconfirmed, Unwatched};
use floodwatch_model::link::Abstention;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::Now;
use floodwatch_model::topology::Cell;
use floodwatch_model::view::{ClusterView, RegionView, ServerView, VantageView};
use floodwatch_runs::LIVE_FOR;

use super::Node;
use crate::action::Action;
use crate::attacks::OpenAttacks;
use crate::clock::Time;
use crate::feed::Feed;
use crate::quorum::Ticket;
use crate::sizes::SizesNow;
use crate::status::{self, Reason};
use crate::unwatched;
use crate::views::MAX_UNCONFIRMED;

/// A read waits for another member's clock, rather than lose more of its leases than this.
const WORTH_A_WAIT: Duration = Duration::from_millis(250);

impl Node {
    /// Starts a linearizable read. It is answered within 750 ms, with an unconfirmed feed if need be.
    /// Concurrent reads share one round of messages and one answer.
    pub fn read(&mut self, now: Now) -> Ticket {
        self.quorum.begin_read(self.log.read(), now.mono, self.clock.begin_read(now.mono))
    }

    /// Whether this server has caught up with the ledger, and a majority still stands behind it.
    pub fn is_confirmed(&self, now: Now) -> bool {
        self.quorum.confirmed_for(now.mono).is_some()
    }

    /// See [`floodwatch_ledger::Ledger::lost`].
    pub fn lost_slots(&self) -> &[floodwatch_ledger::Gap] {
        self.log.lost()
    }

    /// And whether it runs the revision that the ledger names.
    fn may_answer(&self, now: Now) -> bool {
        self.is_confirmed(now) && self.lacked_revision(now.mono).is_none()
    }

    /// And whether it has a configuration to judge by and, if it is a member, whether its vote has counted since its start.
    pub fn is_ready(&self, now: Now) -> bool {
        self.may_answer(now) && self.topology.version() > 0 && !self.log.is_joining()
    }

    /// None until this server holds a ledger, or if the shell takes them from the recorder's outcomes.
    pub fn open_attacks(&self) -> Option<OpenAttacks> {
        Some(self.open.clone()?.with_sizes(self.sizes_now()))
    }

    /// It shares them, so it takes no time.
    pub fn sizes_now(&self) -> SizesNow {
        self.sizes.clone()
    }

    /// The times in which nobody watched a cell, region by region.
    pub fn unwatched(&mut self, now: Now) -> Vec<Unwatched> {
        let time = self.time(now).best;
        let is_gone = |judge: &ServerName| {
            let heard = self.peers.get(judge).map(|&(heard, _)| heard).max(self.in_touch_since);
            *judge != self.me && heard.is_some_and(|heard| now.mono.since(heard) > LIVE_FOR)
        };
        let is_unheard = |cell: &Cell| match self.views.view(now.mono, &cell.name) {
            Some(view) => {
                let abstaining = view.abstaining.as_ref().map_or(0, |it| it.count);
                !view.calm_or_cached && view.silent.saturating_sub(abstaining) > view.roster / 2
            }
            None => cell.judges.iter().all(is_gone),
        };
        unwatched::gaps(&self.topology, &self.state, time, is_unheard)
    }

    /// None for a region that is not configured. A cell whose judges are all silent is left out.
    pub fn region_view(&self, now: Now, region: &RegionName) -> Option<RegionView> {
        let cells = self.topology.cells_of(region).filter_map(|cell| self.views.view(now.mono, &cell.name));
        let known = self.topology.regions().contains(region);
        known.then(|| RegionView { region: region.clone(), cells: cells.cloned().collect() })
    }

    /// In the order of the cell's roster.
    pub fn vantage_states(&self, now: Now, cell: &Cell) -> Vec<VantageView> {
        self.views.states(now.mono, &cell.name, cell.roster.len())
    }

    /// `api` gives the base URL of a server's API.
    pub fn cluster_view(&self, now: Now, api: impl Fn(&ServerName) -> String) -> ClusterView {
        let servers = self.topology.servers().iter().map(|server| {
            let readiness = self.readiness(now, &server.name);
            ServerView {
                name: server.name.clone(),
                api: api(&server.name),
                member: self
                    .members()
                    .map_or(server.member, |members| members.all().any(|m| *m == server.name)),
                reachable: readiness.is_some(),
                ready: readiness == Some(true),
            }
        });
        ClusterView {
            cluster: self.topology.cluster().clone(),
            server: self.me.clone(),
            servers: servers.collect(),
            zones: Vec::new(),
        }
    }

    pub(super) fn on_read_done(&mut self, now: Now, id: ReadId) {
        if !self.quorum.is_in_touch(now.mono) {
            (self.proposal_due, self.is_feed_due) = (Some(now.mono), true);
        }
        let time = self.time(now);
        self.quorum.on_done(id, time);
        if self.quorum.is_in_touch(now.mono) {
            self.in_touch_since.get_or_insert(now.mono);
        }
        self.answer_done(now);
    }

    /// If the members that have answered put the time well past our estimate, either one of their clocks is
    /// fast or this machine stood still. The next member's answer tells which.
    pub(super) fn answer_done(&mut self, now: Now) {
        let Some(done) = self.quorum.done else { return };
        let time = self.time(now);
        let members = self.log.members().into_iter().flat_map(|members| &members.voters);
        let (latest, is_awaiting) = self.clock.latest_since(now, &self.me, members, done.began);
        if time.is_known() && latest > time.latest + WORTH_A_WAIT && is_awaiting && now.mono < done.due {
            return;
        }
        self.quorum.done = None;
        let feed = Arc::new(self.feed(now, Time { latest: time.latest.max(latest), ..time }));
        self.actions.push_back(Action::Answer { up_to: done.up_to, feed });
    }

    pub(super) fn time_out_reads(&mut self, now: Now) {
        self.answer_done(now);
        let up_to = self.quorum.time_out(now.mono);
        self.answer(now, up_to);
    }

    /// The lease, and the reads under way, were timed by a clock that stood still.
    pub(super) fn fail_reads(&mut self, now: Now) {
        let up_to = self.quorum.void();
        self.answer(now, up_to);
        self.is_feed_due = true;
    }

    fn answer(&mut self, now: Now, up_to: Option<Ticket>) {
        if let Some(up_to) = up_to {
            let time = self.time(now);
            let feed = Arc::new(self.feed(now, time));
            self.actions.push_back(Action::Answer { up_to, feed });
        }
    }

    pub(super) fn publish(&mut self, now: Now) -> Option<Arc<Feed>> {
        self.is_feed_due |= self.publisher.due().is_some_and(|due| due <= now.mono);
        let time = std::mem::take(&mut self.is_feed_due).then(|| self.time(now))?;
        let feed = self.feed(now, time);
        self.publisher.admit(feed)
    }

    fn feed(&mut self, now: Now, time: Time) -> Feed {
        self.hand_over(now, false);
        let mut regions: Vec<_> =
            self.topology.regions().iter().map(|name| self.status(time, name)).collect();
        let revision = self.version().unwrap_or(0);
        if revision > self.topology.version() {
            let is_new = |name| !self.topology.regions().contains(name);
            let alarmed = self.state.regions().filter(|&(name, state)| state.is_alarm_open() && is_new(name));
            regions.extend(
                alarmed.map(|(name, _)| status::unconfirmed(name, true, &Reason::Revision(revision))),
            );
        }
        // Readers end leases by it, so it errs on the late side.
        let now_ms = if time.is_known() { time.latest } else { time.best };
        let ledger = self.log.members().map(|members| members.ledger);
        let statuses =
            Statuses { regions, now_ms, ledger: ledger.map(|id| id.to_string()), ..Statuses::default() };
        let is_confirmed = self.is_confirmed(now) && self.needed_revision(now.mono, None).is_none();
        let feed = self.publisher.feed(now.mono, statuses, ledger, is_confirmed, revision);
        Feed { is_stalled: self.recording.is_stalled, ..feed }
    }

    fn status(&self, time: Time, name: &RegionName) -> RegionStatus {
        let state = self.state.region(name);
        let status = match self.quorum.vouches_for(time) {
            Some(_) if let Some(number) = self.needed_revision(time.mono, Some(name)) => {
                status::unconfirmed(name, state.is_alarm_open(), &Reason::Revision(number))
            }
            Some(_) if self.topology.cells().is_empty() => {
                status::unconfirmed(name, state.is_alarm_open(), &Reason::NoConfiguration)
            }
            Some(confirmed_for) => {
                let explain = |cell: &CellName| self.views.explain(time.mono, &self.topology, cell);
                let lease =
                    self.grounds[name].lease(state, time, confirmed_for, self.in_touch_since, explain);
                let is_watched = |cell: &Cell| {
                    self.views.view(time.mono, &cell.name).is_some_and(|view| view.calm_or_cached)
                };
                let cached_only = matches!(lease, Err(Reason::Abstaining(_, Abstention::Slow, _)))
                    && self.topology.cells_of(name).all(is_watched);
                let is_heard = |cell: &Cell| {
                    let view = self.views.view(time.mono, &cell.name);
                    is_watched(cell)
                        || view.is_some_and(|view| view.calm + view.anomalous >= view.clear_quorum)
                };
                let partly_watched = (lease.is_ok() || cached_only)
                    && state.is_alarm_open()
                    && (!self.topology.cells_of(name).all(is_heard)
                        || self.grounds[name].is_overdue(time, self.in_touch_since));
                let as_of = |cell: &Cell| self.views.view(time.mono, &cell.name)?.calm_as_of_ms;
                // An earlier time could lie in an attack that has ended.
                let calm_as_of_ms = (cached_only && !state.is_alarm_open())
                    .then(|| self.topology.cells_of(name).map(as_of).min()?)
                    .flatten()
                    .filter(|&as_of| state.head().is_none_or(|head| head.epoch.start() <= as_of));
                RegionStatus {
                    cached_only,
                    calm_as_of_ms,
                    partly_watched,
                    ..status::confirmed(name, state, &lease)
                }
            }
            None => match self.standing() {
                Standing::Ready => status::unconfirmed(name, state.is_alarm_open(), &Reason::NoQuorum),
                other => status::unconfirmed(name, state.is_alarm_open(), &Reason::Ledger(other.to_string())),
            },
        };
        let is_news = |flood: &&Unconfirmed| state.covering(flood.victim).next().is_none();
        let unconfirmed = self.views.unconfirmed(time.mono, name).into_iter().filter(is_news);
        let mut unconfirmed = Vec::from_iter(unconfirmed.take(MAX_UNCONFIRMED).cloned());
        unconfirmed.sort_by_key(|flood| std::cmp::Reverse((flood.vantages, flood.bps)));
        RegionStatus { unconfirmed, ..status }
    }
}

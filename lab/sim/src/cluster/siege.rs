//! A weather aimed at recovery: few links are open at a time, and a member may lose what it has just synced.
//!
//! On an open network a slot is decided within a few round trips, long before anyone has recovered. Here
//! it stays half decided, and a server that restarts often reaches members that cannot reach each other.

use floodwatch_audit::Span;
use rand::Rng;

use super::{Cluster, Event};
use crate::fault::{Damage, Harm};
use crate::plan::Weather;
use crate::time::draw_ms;

impl Cluster {
    /// Opens other links, for a while or until the next ambush.
    pub(super) fn shift_siege(&mut self) {
        if self.now < self.siege_shifts {
            return;
        }
        if !self.plan.run.contains(self.now) {
            return self.network.open_only(|_, _| true);
        }
        let (hub, few) = (self.draw_server(), self.draw_few());
        match self.rng.random_range(0..6) {
            // A member proposes only while a majority has just answered it.
            4 | 5 => self.hold(2, |_, _| true),
            0 => self.hold(1, |from, to| few(from) && few(to)),
            1 => self.hold(1, |from, to| few(from) && to == hub),
            2 => self.hold(1, |from, to| from == hub && few(to)),
            _ => self.hold(1, |from, to| (from == hub && few(to)) || (few(from) && to == hub)),
        }
    }

    /// Called when `server` has synced, and before it says so. Then only a few hear it.
    pub(super) fn ambush(&mut self, server: usize) {
        if self.is_besieged() && self.machines[server].disk.has_open_vote() && self.rng.random() {
            let few = self.draw_few();
            self.network.open_only(|from, to| from == server && few(to));
            self.agenda.add(self.now, Event::Ambushed(server));
        }
    }

    /// The server loses its disk, and recovers from some of the others. One more may listen to all.
    pub(super) fn rob(&mut self, server: usize) {
        self.crash_and_rob(server);
        let (left_out, listener) = (self.draw_server(), self.draw_server());
        self.hold(4, |from, to| to == listener || ([from, to].contains(&server) && from != left_out));
    }

    /// Called when a slot is first shown. Those who hold it lose their disks if they may, and are cut off if not.
    pub(super) fn raid(&mut self) {
        if self.is_besieged() && self.rng.random_ratio(1, 6) {
            self.agenda.add(self.now, Event::Raided);
        }
    }

    pub(super) fn rob_holders(&mut self) {
        let mut holders = 0_u8;
        for server in 0..self.machines.len() {
            let holds =
                |cluster: &Self| cluster.machines[server].disk.slot(cluster.insider.last_shown).is_some();
            if holds(self) {
                self.crash_and_rob(server);
            }
            holders |= u8::from(holds(self)) << server;
        }
        self.hold(8, |from, to| (holders >> from | holders >> to) & 1 == 0);
    }

    fn crash_and_rob(&mut self, server: usize) {
        let damage = if self.rng.random() { Damage::Emptied } else { Damage::RolledBack };
        let span = Span::new(self.now, self.now + draw_ms(&mut self.rng, 1..5));
        self.start_fault(self.plan.fault(server, Harm::Crash(damage), span));
    }

    fn hold(&mut self, round_trips: u32, is_open: impl Fn(usize, usize) -> bool) {
        self.network.open_only(is_open);
        let span = 2 * round_trips * self.plan.delay() + draw_ms(&mut self.rng, 10..100);
        self.siege_shifts = self.plan.run.end.min(self.now + span);
        self.agenda.add(self.siege_shifts, Event::SiegeShifts);
    }

    fn is_besieged(&self) -> bool {
        self.plan.weather == Weather::Siege && self.plan.run.contains(self.now)
    }

    fn draw_server(&mut self) -> usize {
        self.rng.random_range(0..self.machines.len())
    }

    fn draw_few(&mut self) -> impl Fn(usize) -> bool + use<> {
        let set: u8 = self.rng.random();
        move |server| set >> server & 1 == 1
    }
}

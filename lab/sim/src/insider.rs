//! The checks that need to see inside a server or a client. The audit makes the rest, from outside.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use floodwatch_audit::{Promise, UnixUs};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::time::{LEASE, TICK, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_node::Feed;

use crate::Breach;
use crate::machine::Machine;
use crate::readers::Reader;
use crate::time::{T0, ms, unix_ms};

#[derive(Default)]
pub struct Insider {
    pub breaches: Vec<Breach>,
    /// Every verdict that any server offered to its readers, whether or not one was listening.
    offered: BTreeMap<(RegionName, u64), Verdict>,
    /// When each server's judges last saw each region flooded, in its present life.
    floods: BTreeMap<(usize, RegionName), UnixMs>,
    /// When any judge last saw each region flooded.
    last_flooded: BTreeMap<RegionName, UnixMs>,
    /// The highest seq that each reader's board has shown.
    boards: BTreeMap<(usize, RegionName), Option<u64>>,
}

impl Insider {
    pub fn breach(&mut self, promise: Promise, at: UnixUs, what: fmt::Arguments<'_>) {
        if !self.breaches.iter().any(|breach| breach.promise == promise) {
            self.breaches.push(Breach { promise, what: format!("{what}, at {:.3} s", at.seconds_from(T0)) });
        }
    }

    pub fn on_finding(&mut self, server: usize, finding: &Finding) {
        if finding.ruling == Ruling::Attack {
            let by_server = self.floods.entry((server, finding.region.clone())).or_default();
            for seen in [by_server, self.last_flooded.entry(finding.region.clone()).or_default()] {
                *seen = finding.seen.max(*seen);
            }
        }
    }

    /// Findings live in memory.
    pub fn on_crash(&mut self, server: usize) {
        self.floods.retain(|(judge, _), _| *judge != server);
    }

    /// Returns whether the feed holds a verdict that none held before.
    pub fn on_feed(&mut self, at: UnixUs, server: usize, clocks_are_right: bool, feed: &Feed) -> bool {
        let before = self.offered.len();
        for status in &feed.statuses().regions {
            if clocks_are_right && has_run_out(status, unix_ms(at)) {
                self.breach(
                    Promise::NoFalseClear,
                    at,
                    format_args!("server {server} vouched past the end of {status:?}"),
                );
            }
            let head = feed.verdicts_after(&status.region, feed.head(&status.region).saturating_sub(1));
            let Some([head]) = head else { continue };
            let first =
                self.offered.entry((head.region.clone(), head.seq)).or_insert_with(|| Verdict::clone(head));
            if *first != ***head {
                self.breach(
                    Promise::Durable,
                    at,
                    format_args!("server {server} holds another {} #{}", head.region, head.seq),
                );
            }
        }
        self.offered.len() > before
    }

    /// A verdict on too few disks is lost only if just those are left out next, which a run seldom lives
    /// to see. So each must be on a majority all the time, counting disks that are still being made good.
    pub fn on_disks(&mut self, at: UnixUs, machines: &[Machine]) {
        let disks = || machines.iter().filter(|machine| machine.member).map(|machine| &machine.disk);
        let copies = |verdict| disks().filter(|disk| disk.harmed || disk.store.holds(verdict)).count();
        let thin = self.offered.iter().find(|(_, verdict)| 2 * copies(verdict) <= disks().count());
        if let Some((region, seq)) = thin.map(|(name, _)| name.clone()) {
            self.breach(
                Promise::Durable,
                at,
                format_args!("{region} #{seq} is not on a majority of the disks"),
            );
        }
    }

    /// What a reader's screen shows must not step back, nor outlast its lease by more than the `doubt`
    /// that wrong clocks leave about the time. Whatever the clocks say, it ends one lease after the last event.
    pub fn on_screen(&mut self, at: UnixUs, number: usize, reader: &Reader, doubt: Duration) {
        for status in reader.board.statuses(reader.now(at)) {
            // The board's clock runs a little slow on purpose, and counts in milliseconds.
            let unheard = status.valid_until_ms.is_some() && at > reader.heard + LEASE + ms(1);
            if unheard || has_run_out(&status, unix_ms(at - doubt)) {
                self.breach(
                    Promise::NoFalseClear,
                    at,
                    format_args!("reader {number} still showed {status:?}"),
                );
            }
            if self.boards.insert((number, status.region.clone()), status.seq).flatten() > status.seq {
                self.breach(
                    Promise::ForwardOnly,
                    at,
                    format_args!("reader {number} went back to {status:?}"),
                );
            }
        }
    }

    /// After the healing, every verdict is in `history`, and it is closed by a clear that came after
    /// every flood that a surviving judge saw. And no alarm is the ghost of one before it.
    pub fn on_history(&mut self, at: UnixUs, region: &RegionName, history: &[Verdict]) {
        let mut offered = self.offered.values().filter(|verdict| verdict.region == *region);
        if let Some(seq) = offered.find(|verdict| !history.contains(verdict)).map(|verdict| verdict.seq) {
            self.breach(Promise::Durable, at, format_args!("{region} #{seq} is gone"));
        }
        let seen =
            self.floods.iter().filter(|((_, flooded), _)| flooded == region).map(|(_, &seen)| seen).max();
        let flooded = self.last_flooded.get(region).copied();
        for [clear, alarm] in history.array_windows().filter(|[clear, _]| clear.status == Ruling::Clear) {
            if flooded <= Some(clear.epoch.start()) {
                self.breach(Promise::NoFalseAlarm, at, format_args!("{region} #{} is a ghost", alarm.seq));
            }
        }
        let closed = history.last().map(|last| last.epoch.start() + TICK);
        if seen > closed {
            self.breach(
                Promise::Deadline,
                at,
                format_args!("a flood that was seen in {region} was never recorded"),
            );
        }
    }
}

fn has_run_out(status: &RegionStatus, time: UnixMs) -> bool {
    status.valid_until_ms.is_some_and(|until| until <= time)
}

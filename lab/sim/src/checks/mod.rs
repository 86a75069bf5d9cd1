//! The checks that need to see inside a server or a client. The audit makes the rest, from outside.

mod attacks;
mod disks;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Promise, UnixUs};
use floodwatch_ledger::{Link, Slot};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::verdict::Verdict;
use floodwatch_node::{Feed, Shared};
use floodwatch_record::State;

pub use self::attacks::Observer;
use self::attacks::Sighting;
use crate::Breach;
use crate::readers::Reader;
use crate::time::{T0, ms, unix_ms};

/// About 16 KB of begins, changes and ends, and the targets. A fold is held to its stored bytes instead.
const MAX_VERDICT_BYTES: usize = 24 << 10;

/// How long a screen may show each status past its lease. None if nothing can tell the reader the time.
#[derive(Clone, Copy)]
pub struct Doubt {
    pub clear: Option<Duration>,
    pub attack: Option<Duration>,
}

#[derive(Default)]
pub struct Insider {
    pub breaches: Vec<Breach>,
    /// Every verdict that any server offered to its readers, whether or not one was listening.
    offered: BTreeMap<(RegionName, u64), Arc<Shared<Verdict>>>,
    /// The last slot that any server offered.
    pub last_shown: u64,
    /// Every slot that any server took for chosen.
    chosen: BTreeMap<u64, Slot>,
    /// What those up to `applied` add up to.
    pub state: State,
    applied: Link,
    /// The times of the evidence that each observer had about each region.
    hearings: BTreeMap<(RegionName, Observer), Vec<UnixUs>>,
    /// The floods that observers have seen, and have no excuse to forget.
    sightings: Vec<Sighting>,
    /// Until when most clocks were last wrong together. No date before that is promised.
    pub time_lost: UnixUs,
    /// When they first were.
    pub first_lost: Option<UnixUs>,
    /// The highest seq that each reader's board has shown.
    boards: BTreeMap<(usize, RegionName), Option<u64>>,
}

impl Insider {
    pub fn breach(&mut self, promise: Promise, at: UnixUs, what: fmt::Arguments<'_>) {
        if !self.breaches.iter().any(|breach| breach.promise == promise) {
            self.breaches.push(Breach { promise, what: format!("{what}, at {:.3} s", at.seconds_from(T0)) });
        }
    }

    /// Returns whether the feed holds a slot that none held before. `doubt` is how far the server's time may lag.
    pub fn on_feed(&mut self, at: UnixUs, server: usize, doubt: Option<Duration>, feed: &Feed) -> bool {
        for status in &feed.statuses().regions {
            if doubt.is_some_and(|doubt| has_run_out(status, unix_ms(at - doubt))) {
                let what = format_args!("server {server} vouched past the end of {status:?}");
                self.breach(Promise::NoFalseClear, at, what);
            }
            let head = feed.verdicts_after(&status.region, feed.head(&status.region).saturating_sub(1));
            let Some([head]) = head.as_deref() else { continue };
            let first =
                self.offered.entry((head.region.clone(), head.seq)).or_insert_with(|| head.clone()).clone();
            if **first != ***head {
                let what = format_args!("server {server} holds another {} #{}", head.region, head.seq);
                self.breach(Promise::Durable, at, what);
            }
            if self.state.region(&head.region).folds().position().number == 0
                && first.json().len() > MAX_VERDICT_BYTES
            {
                self.breach(Promise::Records, at, format_args!("{} #{} is too large", head.region, head.seq));
            }
        }
        let is_new = feed.last_slot() > self.last_shown;
        self.last_shown = self.last_shown.max(feed.last_slot());
        is_new
    }

    /// What a reader's screen shows must not step back, nor outlast its lease by more than the `doubt`
    /// that wrong clocks leave about the time. Whatever the clocks say, it ends one lease after the last event.
    pub fn on_screen(&mut self, at: UnixUs, number: usize, reader: &Reader, doubt: Doubt) {
        for status in reader.board.statuses(reader.now(at)) {
            // The board's clock runs a little slow on purpose, and counts in milliseconds.
            let unheard = status.valid_until_ms.is_some() && at > reader.heard + LEASE + ms(1);
            let doubt = if status.status == Status::Clear { doubt.clear } else { doubt.attack };
            if unheard || doubt.is_some_and(|doubt| has_run_out(&status, unix_ms(at - doubt))) {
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

    /// After the healing, every verdict is in every server's history.
    pub fn on_history(&mut self, at: UnixUs, region: &RegionName, history: &[Verdict]) {
        let mut offered = self.offered.values().filter(|verdict| verdict.region == *region);
        if let Some(seq) = offered.find(|verdict| !history.contains(verdict)).map(|verdict| verdict.seq) {
            self.breach(Promise::Durable, at, format_args!("{region} #{seq} is gone"));
        }
    }
}

fn has_run_out(status: &RegionStatus, time: UnixMs) -> bool {
    status.valid_until_ms.is_some_and(|until| until <= time)
}

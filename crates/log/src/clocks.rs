//! Notices a machine that was restored from a snapshot, memory and all.
//!
//! Such a machine has forgotten its latest votes, and nothing in it shows that. But its monotonic clock
//! has lost time against its peers'. So each message says how far the receiver's clock must have got by
//! now, and a receiver whose clock is short of that recovers as after a restart. Delay only lowers that
//! figure, so no slow link or stopped process sets it off. A paused machine does, which costs it a recovery.
//!
//! The restored machine may speak before it hears. Its messages then look delayed, so one that is much later
//! than the last is dropped, until its sender shows that it has heard us since.
//!
//! Not noticed: a machine set back by less than [`LATE`], or by less than [`SLACK`] and a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;
use serde::{Deserialize, Serialize};

/// How far a clock may be short of a peer's figure. It covers a slewed clock between two messages.
const SLACK: Millis = 100;
const LATE: Millis = 200;
/// Two clocks' rates may differ by one part in this many, which is twice what NTP corrects.
const DRIFT: u64 = 1000;
/// A clock that was found short leaps this far past the peer's figure, so that no other peer's finds it short again.
const LEAP: Millis = 10_000;

type Millis = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Names the sender's process, and so its clock.
    start: u32,
    clock: Millis,
    echo: Option<Echo>,
}

/// About the receiver's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Echo {
    start: u32,
    seen: Millis,
    at_least: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PeerClock {
    start: u32,
    /// Its highest stamp, believed or not.
    seen: Millis,
    /// The stamp that we reckon from, and when it came.
    base: (Millis, Mono),
    /// Our own clock when a message first came late.
    doubted: Option<Millis>,
}

impl PeerClock {
    fn at_least(&self, now: Mono) -> Millis {
        let elapsed = millis(now.since(self.base.1));
        self.base.0.saturating_add(elapsed - elapsed / DRIFT)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Clocks {
    start: u32,
    leaps: Millis,
    peers: BTreeMap<ServerName, PeerClock>,
}

impl Clocks {
    pub fn new(nonce: u64) -> Self {
        Self { start: (nonce ^ nonce >> 32) as u32, leaps: 0, peers: BTreeMap::new() }
    }

    fn ours(&self, now: Mono) -> Millis {
        millis(now.0).saturating_add(self.leaps)
    }

    pub fn stamp(&self, to: &ServerName, now: Mono) -> Stamp {
        let echo =
            |peer: &PeerClock| Echo { start: peer.start, seen: peer.seen, at_least: peer.at_least(now) };
        Stamp { start: self.start, clock: self.ours(now), echo: self.peers.get(to).map(echo) }
    }

    /// If our clock has stood still, a number that differs each time that one snapshot is restored.
    pub fn check_ours(&mut self, stamp: &Stamp, now: Mono) -> Option<u64> {
        let echo = stamp.echo.filter(|echo| echo.start == self.start)?;
        let short = echo.at_least.checked_sub(self.ours(now)).filter(|short| *short > SLACK)?;
        self.leaps = self.leaps.saturating_add(short).saturating_add(LEAP);
        Some(echo.at_least)
    }

    /// Whether the message may be believed. One from a former life does not displace a later process's clock.
    pub fn check_theirs(&mut self, from: &ServerName, stamp: &Stamp, is_current: bool, now: Mono) -> bool {
        let ours = self.ours(now);
        let Some(peer) = self.peers.get_mut(from).filter(|peer| peer.start == stamp.start) else {
            if is_current {
                let base = (stamp.clock, now);
                self.peers.insert(
                    from.clone(),
                    PeerClock { start: stamp.start, seen: stamp.clock, base, doubted: None },
                );
            }
            return true;
        };
        peer.seen = peer.seen.max(stamp.clock);
        let is_late = stamp.clock.saturating_add(LATE) < peer.at_least(now);
        if is_late {
            let since = *peer.doubted.get_or_insert(ours);
            if !stamp.echo.is_some_and(|echo| echo.start == self.start && echo.seen > since) {
                return false;
            }
        }
        if is_late || stamp.clock > peer.base.0 {
            (peer.base, peer.doubted) = ((stamp.clock, now), None);
        }
        true
    }
}

fn millis(span: Duration) -> Millis {
    span.as_millis() as u64
}

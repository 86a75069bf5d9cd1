//! Which of one router's excerpts a judge holds, and up to when each has all of its samples.
//!
//! An excerpt is complete up to the time of its page. For as long as none of its sender's later excerpts is lost, it stays
//! complete without being repeated.

use std::collections::BTreeMap;

use floodwatch_model::keys::Sender;

use super::forwarder::TAIL_MS;
use super::page::Progress;
use super::progress::Follower;
use super::twins::Twins;
use crate::chance::Digest;
use crate::coverage::CoverageHistory;
use crate::time::{LONG_AGO, Ms};

/// Twins forward the same samples, so each excerpt is taken from one of them, until that has been silent for this long.
pub const TAKEOVER_MS: Ms = 250;
/// The same for senders that are [unhurried](super::forwarder::is_unhurried), and tell of their progress less often.
const UNHURRIED_TAKEOVER_MS: Ms = 3 * TAKEOVER_MS;
/// By how much twins may differ in dating one datagram. A takeover loses that much, sooner than count it twice.
pub const TWINS_DIFFER_MS: Ms = 10;
/// So many excerpts are looked at in a millisecond, at most.
const EXCERPTS_PER_MS: usize = 256;

#[derive(Default)]
pub struct Holdings {
    /// By the times of their pages.
    pub excerpts: BTreeMap<(Ms, Digest), Holding>,
    pub senders: BTreeMap<Sender, Follower>,
    pub twins: Twins,
    /// The latest of theirs.
    pub forwarded_until: Ms,
    pub is_unhurried: bool,
}

#[derive(Clone, Copy)]
pub struct Holding {
    pub sender: Sender,
    /// As its sender's follower had counted them when it came.
    pub losses: u32,
    pub lasts_until: Ms,
}

impl Holdings {
    pub fn takeover_ms(&self) -> Ms {
        if self.is_unhurried { UNHURRIED_TAKEOVER_MS } else { TAKEOVER_MS }
    }

    /// Says whether the sender leaves nothing for a twin to add: it knows the router, has lately missed none of its
    /// traffic, and all excerpts have come from it.
    pub fn on_progress(
        &mut self,
        sender: Sender,
        at: Ms,
        progress: Progress,
        coverage: &mut CoverageHistory,
    ) -> bool {
        // A liar can repeat its progress many times in a page, and each costs a walk through its excerpts.
        let rest_ms = (self.excerpts.len() / EXCERPTS_PER_MS) as Ms;
        let follower = self.senders.entry(sender).or_default();
        if at <= follower.heard_at + rest_ms {
            return false;
        }
        let mut suffices = progress.is_warm && follower.has_kept_up(&progress);
        follower.add(at, progress);
        let (mut complete_until, mut unbroken) = (Vec::new(), 0);
        // One that is no longer sent must not stand in for one that has been lost.
        for (&(written_at, _), holding) in self.excerpts.iter().filter(|(_, it)| it.lasts_until >= at) {
            let source = self.unbroken_source(holding);
            unbroken += u32::from(source.is_some_and(|it| at < it.heard_at + self.takeover_ms()));
            suffices &= holding.sender == sender;
            complete_until.push(source.map_or(written_at, |it| it.unbroken_until.max(written_at)));
        }
        let arrived_until = match complete_until.len().checked_sub(progress.excerpts as usize) {
            _ if progress.excerpts == 0 => at,
            Some(spare) => *complete_until.select_nth_unstable(spare).1,
            None => LONG_AGO,
        };
        let follower = self.senders.entry(sender).or_default();
        follower.is_lacking = unbroken < progress.excerpts;
        follower.follow(arrived_until.min(follower.unbroken_until) + TWINS_DIFFER_MS, coverage);
        self.forwarded_until = self.forwarded_until.max(follower.forwarded_until());
        suffices && !follower.is_lacking
    }

    /// Whether none of the senders that are still heard has got all of its excerpts through.
    pub fn is_lacking(&self) -> bool {
        let latest = self.senders.values().map(|follower| follower.heard_at).max().unwrap_or(LONG_AGO);
        self.senders.values().all(|it| it.is_lacking || it.heard_at + self.takeover_ms() <= latest)
    }

    /// Until when the sender of an excerpt is known to have kept it up.
    pub fn kept_up_until(&self, written_at: Ms, key: Digest) -> Ms {
        let until =
            |holding: &Holding| Some(self.unbroken_source(holding)?.heard_at.min(holding.lasts_until));
        self.excerpts.get(&(written_at, key)).and_then(until).map_or(written_at, |it| it.max(written_at))
    }

    /// Whether the `next` excerpt of a key follows the one that is held, with nothing lost between them.
    pub fn is_continued_by(&self, written_at: Ms, key: Digest, next: Holding) -> bool {
        self.excerpts
            .get(&(written_at, key))
            .is_some_and(|it| (it.sender, it.losses) == (next.sender, next.losses))
    }

    /// Whether the sender has yet to learn the router, and its twin has.
    pub fn has_warmer_twin(&self, sender: Sender, at: Ms) -> bool {
        let is_warm = |follower: &Follower| follower.is_warm && at < follower.heard_at + TAIL_MS;
        !self.senders.get(&sender).is_some_and(is_warm) && self.senders.values().any(is_warm)
    }

    /// Whether the router has one sender, of which nothing has been lost since the excerpt.
    pub fn is_from_its_only_sender(&self, holding: &Holding) -> bool {
        self.senders.len() == 1 && self.unbroken_source(holding).is_some()
    }

    fn unbroken_source(&self, holding: &Holding) -> Option<&Follower> {
        self.senders.get(&holding.sender).filter(|follower| follower.losses == holding.losses)
    }
}

//! What each other server last said about itself.
//!
//! Silences are counted in our own ticks, so a pause of ours makes nobody look dead.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::ServerName;

use crate::ballot::Tip;
use crate::clocks::Doubt;
use crate::incarnations::Incarnations;
use crate::members::{LedgerId, Members};
use crate::message::{Beat, Body};
use crate::slot::Link;

/// A heartbeat is believed for 2 s.
pub const FRESH_TICKS: u32 = 40;
/// A copy turns to another source after 300 ms.
const LIVELY_TICKS: u32 = 6;
/// Ten seconds.
pub const LOSSY_TICKS: u32 = 200;
/// A minute. While a member is fenced it cannot stand in for another that fails, so a reboot should not do it.
const SILENT_TICKS: u32 = 1200;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peer {
    /// Its latest synced ballots in its present life, unless their slot is decided here.
    pub tip: Option<Tip>,
    /// Its head if that is ahead of ours, and otherwise the default.
    pub head: Link,
    /// With its ledger, if it has one. It is dropped when it is no longer fresh.
    pub beat: Option<(Option<LedgerId>, Beat)>,
    /// Its history contradicts ours.
    pub has_diverged: bool,
    /// A welcome that came late, with the incarnations that it named.
    pub held: Option<Box<(Doubt, Incarnations, Body)>>,
    quiet_ticks: u32,
    unfit_ticks: u32,
    /// It has asked for pieces of a long body, so its links count as lossy for this much longer.
    pub lossy_ticks: u32,
    /// Until it may be sent a checkpoint again.
    pub checkpoint_ticks: u32,
    /// It was sent the slots after this one, and gets them again only after so many ticks.
    pub page: Option<(u64, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peers(BTreeMap<ServerName, Peer>);

impl Peers {
    pub fn get(&self, name: &ServerName) -> Option<&Peer> {
        self.0.get(name)
    }

    pub fn entry(&mut self, name: &ServerName) -> &mut Peer {
        self.0.entry(name.clone()).or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ServerName, &Peer)> {
        self.0.iter()
    }

    pub fn on_beat(&mut self, name: &ServerName, ledger: Option<LedgerId>, beat: Beat) {
        let peer = self.entry(name);
        // Only a heartbeat lowers its head, as a lost disk does.
        (peer.beat, peer.quiet_ticks, peer.head) = (Some((ledger, beat)), 0, Link::default());
    }

    pub fn drop_decided(&mut self, head: u64) {
        for peer in self.0.values_mut() {
            peer.tip.take_if(|tip| tip.head.number < head);
            if peer.head.number <= head {
                peer.head = Link::default();
            }
        }
    }

    pub fn on_tick(&mut self, ledger: Option<LedgerId>, members: Option<&Members>) {
        members.into_iter().flat_map(Members::all).for_each(|member| _ = self.entry(member));
        for (name, peer) in &mut self.0 {
            peer.checkpoint_ticks = peer.checkpoint_ticks.saturating_sub(1);
            peer.lossy_ticks = peer.lossy_ticks.saturating_sub(1);
            peer.page = peer.page.filter(|(_, ticks)| *ticks > 1).map(|(after, ticks)| (after, ticks - 1));
            peer.quiet_ticks = FRESH_TICKS.min(peer.quiet_ticks + 1);
            peer.beat.take_if(|_| peer.quiet_ticks == FRESH_TICKS);
            let is_member = members.is_some_and(|members| members.all().any(|member| member == name));
            let is_unfit = is_member && !peer.beat_in(ledger).is_some_and(|beat| beat.fit);
            peer.unfit_ticks = if is_unfit { SILENT_TICKS.min(peer.unfit_ticks + 1) } else { 0 };
        }
    }

    /// The members that have not been fit for a minute.
    pub fn silent(&self, me: &ServerName) -> BTreeSet<ServerName> {
        let silent = self.iter().filter(|(name, peer)| *name != me && peer.unfit_ticks == SILENT_TICKS);
        silent.map(|(name, _)| name.clone()).collect()
    }

    /// The fresh heartbeats of those who share our history.
    pub fn beats(&self, ledger: Option<LedgerId>) -> impl Iterator<Item = (&ServerName, &Beat)> {
        self.iter().filter_map(move |(name, peer)| Some((name, peer.beat_in(ledger)?)))
    }

    /// Those worth asking for history, with how many slots each lacks.
    pub fn sources(&self, ledger: Option<LedgerId>) -> Vec<(u64, &ServerName)> {
        let lively = self.iter().filter(|(_, peer)| peer.quiet_ticks < LIVELY_TICKS);
        lively.filter_map(|(name, peer)| Some((peer.beat_in(ledger)?.missing.slots, name))).collect()
    }

    /// The ledger that a server with an empty disk should take up. A lone survivor's is not taken: either most
    /// disks are lost, or that history was given up. Either way it is for an operator to say.
    pub fn offered_ledger(&self) -> Option<LedgerId> {
        let offers = || {
            let beats = self.0.values().filter_map(|peer| peer.beat.as_ref());
            beats.filter_map(|(ledger, beat)| Some((beat.voting, (*ledger)?, beat.offers_needed?)))
        };
        let count = |ledger| offers().filter(|(_, other, _)| *other == ledger).count();
        let (_, ledger, _) =
            offers().filter(|(_, ledger, needed)| count(*ledger) >= usize::from(*needed)).max()?;
        Some(ledger)
    }
}

impl Peer {
    fn beat_in(&self, ledger: Option<LedgerId>) -> Option<&Beat> {
        self.beat.as_ref().filter(|(theirs, _)| *theirs == ledger && !self.has_diverged).map(|(_, beat)| beat)
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.beat, Some((None, _)))
    }

    pub fn is_foreign(&self, ours: Option<LedgerId>) -> bool {
        matches!(self.beat, Some((Some(theirs), _)) if Some(theirs) != ours || self.has_diverged)
    }
}

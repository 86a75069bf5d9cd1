//! Single-decree Paxos for a region's open slot.
//!
//! It departs from the paper in having no proposer. A ballot names its verdict, and each member sends
//! its synced slot to every server, where it serves as prepare, promise, accept and vote alike. Whoever
//! sees a majority promise a ballot may vote for it, and whoever sees a majority vote has learned. So
//! a member that dies in mid-round leaves nothing for the others to wait on.
//!
//! The paper's argument still holds, as it needs only two things. A ballot has one verdict: here, by
//! construction. And a ballot gets votes only if a majority promised it, and the highest earlier vote
//! among them, if any, was for the same verdict. Where the paper's proposer would swap its verdict for
//! that vote's, a member here opens the next round with it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::CALM_BEFORE_CLEAR;
use floodwatch_model::verdict::{Ruling, Verdict};

use crate::planted::{Bug, Planted};
use crate::roles::Roles;
use crate::slot::{Ballot, Slot, Tip, Vote};

/// How long, besides one tick for each round past the hasty ones, a ballot may wait for a member that could
/// still carry it.
const PATIENCE_TICKS: u32 = 3;
/// The rounds that a member leaves as soon as it knows of a higher vote for another verdict. Members that
/// hear different others can outrun each other for ever, so later rounds are left only when their time is
/// up. That time grows, until a vote reaches a majority within it. Votes that merely cross in flight
/// cost a round each, and must not get that far.
const HASTY_ROUNDS: RangeInclusive<u32> = 2..=12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Region {
    /// May be ahead of the disk.
    pub tip: Tip,
    /// The synced slots of running members, ours included.
    heard: BTreeMap<ServerName, Slot>,
    /// What this member would like the slot to hold.
    wish: Option<Arc<Verdict>>,
    ticks_to_hold: u32,
}

impl Region {
    pub fn new(tip: Tip) -> Self {
        Self { tip, ..Self::default() }
    }

    pub fn wish(&mut self, verdict: Option<Verdict>) {
        self.wish = verdict.filter(|verdict| self.tip.is_followed_by(verdict)).map(Arc::new);
    }

    pub fn hear(&mut self, member: &ServerName, slot: Slot) {
        if slot.promised.is_some() && self.heard.get(member).is_none_or(|known| *known < slot) {
            self.heard.insert(member.clone(), slot);
        }
    }

    /// What a member said in a former life, it may no longer know.
    pub fn forget(&mut self, member: &ServerName) {
        self.heard.remove(member);
    }

    pub fn on_tick(&mut self) {
        self.ticks_to_hold = self.ticks_to_hold.saturating_sub(1);
    }

    /// The verdict for which a majority has synced votes in one ballot.
    pub fn chosen(&self, majority: usize) -> Option<Arc<Verdict>> {
        let votes = || self.heard.values().filter_map(|slot| slot.vote.as_ref()).filter(|vote| vote.cast);
        let vote = votes().find(|vote| votes().filter(|other| other == vote).count() >= majority)?;
        Some(vote.ballot.verdict.clone())
    }

    /// Promises and votes as far as what was heard allows. Returns whether the slot changed.
    pub fn advance(&mut self, roles: &Roles, planted: Planted) -> bool {
        let before = self.tip.slot.clone();
        if planted.has(Bug::OwnedBallot) && roles.members[0] == roles.me && before.promised.is_none() {
            let ballot = self.wish.clone().map(|verdict| Ballot { round: 0, verdict });
            self.tip.slot =
                Slot { promised: ballot.clone(), vote: ballot.map(|ballot| Vote { ballot, cast: true }) };
        }
        let offered = self.heard.values().filter_map(|slot| slot.promised.as_ref());
        let best = offered.filter(|ballot| self.supports(ballot)).max().cloned();
        if let Some(ballot) = self.bid(best.as_ref()).max(best) {
            self.promise(ballot);
        }
        self.vote(roles);
        self.tip.slot != before
    }

    fn highest_vote(&self) -> Option<&Ballot> {
        self.heard.values().chain([&self.tip.slot]).filter_map(Slot::voted).max()
    }

    /// One member's attack is enough, but a clear needs a majority that wants one. Once anyone has
    /// voted, the slot may have been decided, and must be finished whatever we want.
    fn supports(&self, ballot: &Ballot) -> bool {
        ballot.is_attack()
            || ballot.round > 1
            || self.highest_vote().is_some()
            || self.wish.as_ref().is_some_and(|wish| wish.status == Ruling::Clear && !outdates(wish, ballot))
    }

    /// An attack under way is joined rather than outbid. A clear is outbid once, since it may have
    /// waited through a partition, and the latest epoch should win; and again whenever it is outdated.
    fn bid(&self, offered: Option<&Ballot>) -> Option<Ballot> {
        let bid = Ballot { round: 1, verdict: self.wish.clone()? };
        let promised = self.tip.slot.promised.as_ref();
        let needed = match bid.verdict.status {
            Ruling::Attack => !promised.max(offered).is_some_and(Ballot::is_attack),
            Ruling::Clear => promised.is_none_or(|promised| outdates(&bid.verdict, promised)),
        };
        // A vote below our promise may be known to us alone, and we cannot follow it. So it holds back no attack.
        let is_free = self.highest_vote().is_none_or(|vote| bid.is_attack() && Some(vote) < promised);
        (needed && is_free).then_some(bid)
    }

    fn promise(&mut self, ballot: Ballot) {
        if self.tip.slot.promised.as_ref() < Some(&ballot) {
            self.ticks_to_hold = ballot.round.saturating_sub(*HASTY_ROUNDS.end()) + PATIENCE_TICKS;
            self.tip.slot.promised = Some(ballot);
        }
    }

    fn vote(&mut self, roles: &Roles) {
        let Some(ballot) = self.tip.slot.promised.clone().filter(|ballot| self.supports(ballot)) else {
            return;
        };
        // Our own promise counts before it is synced, because the vote cannot reach the disk without it.
        let slots =
            || roles.other_members().filter_map(|member| self.heard.get(member)).chain([&self.tip.slot]);
        let promised = |slot: &&Slot| slot.promised.as_ref() == Some(&ballot);
        // A vote proves that nothing else was, or will be, chosen below it.
        let proven = slots().filter_map(Slot::voted).filter(|vote| vote.verdict == ballot.verdict).max();
        let allowing = || slots().filter(|slot| slot.voted() <= proven);
        let rival = self.highest_vote().filter(|vote| vote.verdict != ballot.verdict);
        // This ballot was opened for the highest vote, and a higher one has turned up. Whoever cannot
        // carry it past that vote is leaving, and a vote of ours would only give them a new rival.
        let is_outrun = rival.is_some() && HASTY_ROUNDS.contains(&ballot.round);
        let majority = roles.majority();
        if proven == Some(&ballot) || (!is_outrun && allowing().filter(promised).count() >= majority) {
            self.tip.slot.vote = Some(Vote { ballot, cast: true });
            return;
        }
        // Leaving a ballot that others may yet carry is how duels start, so we leave the first only if
        // those we hear cannot. But with one promise missing its member may be dead, and then those who have
        // not voted go ahead: if it lives, the voters follow its vote before they hear from us.
        let promises = slots().filter(promised).count();
        let impatient = promises + 1 >= roles.members.len() && self.tip.slot.vote.is_none();
        let is_given_up = ballot.round == 1 && (allowing().count() < majority || impatient);
        let leaves = is_given_up || is_outrun || self.ticks_to_hold == 0;
        let Some(rival) = rival.filter(|_| promises >= majority) else { return };
        if leaves {
            self.promise(Ballot { round: ballot.round.saturating_add(1), verdict: rival.verdict.clone() });
        } else if ballot.round == 1 && self.tip.slot.vote.is_none() {
            // Two promises are missing. They are more likely late than dead, but only until the next tick.
            self.ticks_to_hold = 1;
        }
    }
}

/// A wish for a clear vouches only for the calm just before it. An older clear may have been left
/// standing by a flood, and choosing it now would turn that flood into a new alarm long after it ended.
fn outdates(clear: &Verdict, ballot: &Ballot) -> bool {
    !ballot.is_attack() && clear.epoch.start().since(ballot.verdict.epoch.start()) >= CALM_BEFORE_CLEAR
}

#[cfg(test)]
mod tests {
    use floodwatch_model::time::Epoch;
    use floodwatch_model::verdict::Evidence;

    use super::*;

    fn clear(epoch: u64) -> Verdict {
        let (region, evidence) = ("r0".parse().unwrap(), Evidence::default());
        Verdict { region, seq: 1, epoch: Epoch(epoch), status: Ruling::Clear, evidence }
    }

    /// Two members promise a clear at tick 100, but a flood makes this one withdraw before it votes.
    fn slot_after_wishing_again_at(epoch: u64) -> Slot {
        let members: Vec<ServerName> = ["s0", "s1", "s2"].map(|name| name.parse().unwrap()).into();
        let roles = Roles { me: members[0].clone(), members, learners: Vec::new() };
        let mut region = Region::default();
        region.wish(Some(clear(100)));
        region.advance(&roles, Planted::default());
        region.wish(None);
        region.hear(&roles.members[1], region.tip.slot.clone());
        assert!(!region.advance(&roles, Planted::default()));
        region.wish(Some(clear(epoch)));
        region.advance(&roles, Planted::default());
        region.tip.slot
    }

    #[test]
    fn a_clear_from_before_the_last_flood_is_outbid_and_not_voted_for() {
        let promised = Some(Ballot { round: 1, verdict: clear(170).into() });
        assert_eq!(slot_after_wishing_again_at(170), Slot { promised, vote: None });
    }

    #[test]
    fn a_clear_from_the_same_calm_is_finished() {
        assert_eq!(slot_after_wishing_again_at(110).voted().unwrap().verdict.epoch, Epoch(100));
    }
}

//! Acting on what has been taken in. It runs once for a burst of inputs, so that they share a write.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodwatch_model::names::ServerName;

use super::{Action, Ledger, Phase};
use crate::backfill::{Contradiction, Request};
use crate::ballot::{Ballot, Tip, Vote};
use crate::durable::Write;
use crate::members::Members;
use crate::membership;
use crate::message::Body;
use crate::paxos::{self, Turn};
use crate::peers::Peer;
use crate::planted::Bug;
use crate::slot::{Hash, Slot};

/// A new head is announced this many more times. Heartbeats make up for any worse luck.
const REPEATS: u32 = 2;

impl Ledger {
    pub(super) fn settle(&mut self) {
        if matches!(self.phase, Phase::Diverged(_)) {
            return;
        }
        if self.members().is_none() {
            self.find_ledger();
        }
        if let Some(link) = self.chain.take_due_checkpoint() {
            self.actions.push_back(Action::TakeCheckpoint(link));
        } else if let Some(slot) = self.decided() {
            self.learn(slot);
        }
        // The caller sees a new head first, so that its next proposal shares the write.
        if !self.actions.is_empty() {
            self.settled = false;
            return;
        }
        self.recover();
        self.advance();
        self.welcome_joiners();
        self.serve_reads();
        self.write();
        self.fetch();
        self.trim_bodies();
    }

    /// The other voters' tips in the open slot.
    pub(super) fn heard(&self) -> Vec<Tip> {
        let Some(members) = self.members() else { return Vec::new() };
        let fenced = members.fenced.iter().filter(|_| self.planted.has(Bug::AnyMajorityReadmits));
        let tips = members.voters.iter().chain(fenced).filter_map(|voter| self.peers.get(voter)?.tip);
        tips.filter(|tip| tip.head == self.meta.tip.head).collect()
    }

    fn may_vote(&self) -> bool {
        let is_fenced = || self.members().is_some_and(|members| members.fenced.contains(&self.setup.me));
        self.is_voting()
            || (self.planted.has(Bug::AnyMajorityReadmits) && self.phase == Phase::Running && is_fenced())
    }

    /// The next slot, if a majority has voted for it, or it is a peer's head.
    fn decided(&self) -> Option<Slot> {
        let head = self.head();
        let mut tips = self.heard();
        let counts = self.may_vote() && (!self.open.is_vote_unwitnessed || self.members()?.majority() == 1);
        tips.extend(Some(self.synced.tip).filter(|tip| counts && tip.head == head));
        let voted = paxos::chosen(&tips, self.members()?.majority());
        let heads = self.peers.iter().map(|(_, peer)| peer.head).filter(|link| link.number > head.number);
        let mut bodies =
            voted.into_iter().chain(heads.map(|link| link.hash)).filter_map(|hash| self.bodies.get(&hash));
        bodies.find(|body| body.prev() == head).cloned()
    }

    fn advance(&mut self) {
        if !self.may_vote() {
            return;
        }
        let (before, heard) = (self.meta.tip, self.heard());
        let amendment = self.amend(&heard);
        self.take_turn(&heard, amendment);
        if self.meta.tip.promised.is_none()
            && let Some(ballot) = self.bid()
        {
            self.take_turn(&heard, Some(ballot));
        }
        if self.meta.tip != before {
            self.keep_bodies();
        }
    }

    /// A better proposal takes the place of a first ballot that is offered to us, if that can have no vote yet. This costs
    /// one crossing, where the next slot would cost two. It goes in the second round, so it happens once in a slot.
    fn amend(&mut self, heard: &[Tip]) -> Option<Ballot> {
        let offered = heard.iter().filter_map(|tip| tip.promised).max()?;
        let is_better =
            self.open.wish.as_ref()?.rank > offered.rank && Some(offered) > self.meta.tip.promised;
        (is_better && self.is_amendable(heard)).then(|| Some(Ballot { round: 2, ..self.bid()? }))?
    }

    /// With only a bare majority at work, no ballot gets a vote without our promise. If another voter is at work after
    /// all, an amendment costs a round.
    pub(super) fn is_amendable(&self, heard: &[Tip]) -> bool {
        let is_fresh = |tip: &Tip| tip.vote.is_none() && tip.promised.is_none_or(|ballot| ballot.round == 1);
        let others =
            || self.peers.sources(self.ledger).iter().filter(|(_, peer)| self.is_voter(peer)).count();
        heard.iter().chain([&self.meta.tip]).all(is_fresh)
            && self.members().is_some_and(|members| others() < members.majority())
    }

    fn take_turn(&mut self, heard: &[Tip], bid: Option<Ballot>) {
        let Some(members) = &self.meta.members else { return };
        let is_owner = self.planted.has(Bug::OwnedBallot) && members.voters.first() == Some(&self.setup.me);
        if let Some(ballot) = bid.filter(|_| is_owner).map(|bid| Ballot { round: 0, ..bid }) {
            (self.meta.tip.promised, self.meta.tip.vote) = (Some(ballot), Some(Vote { ballot, cast: true }));
            return;
        }
        let (ours, waits) = (&mut self.meta.tip, &mut self.open.waits);
        let mut turn = Turn { ours, waits, heard, members, bodies: &self.bodies };
        bid.into_iter().for_each(|ballot| turn.promise(ballot));
        turn.advance();
    }

    /// A change of members rides with whatever is proposed, so a busy log does not starve it.
    fn bid(&mut self) -> Option<Ballot> {
        let change = self.next_members();
        let (rank, entries) = match &self.open.wish {
            Some(wish) => (wish.rank, &wish.entries[..]),
            None => change.as_ref().map(|_| (0, &[][..]))?,
        };
        let body = Slot::after(self.head(), change.as_ref(), entries);
        let hash = body.link().hash;
        self.bodies.insert(body);
        self.open.authored = Some(hash);
        Some(Ballot { round: 1, rank, hash })
    }

    fn next_members(&self) -> Option<Members> {
        #[cfg(feature = "planted")]
        if self.open.forced.is_some() {
            return self.open.forced.clone();
        }
        let (members, ours) = (self.members()?, self.beat());
        let is_as_wanted = self.wanted.as_ref().is_none_or(|wanted| *wanted == members.voters);
        if is_as_wanted && members.fenced.is_empty() && ours.silent.is_empty() {
            return None;
        }
        let beats = self.peers.beats(self.ledger).chain([(&self.setup.me, &ours)]).collect();
        let wanted_since = self.handover.as_ref().map_or(0, |handover| handover.wanted_since);
        membership::next(members, self.wanted.as_ref(), (self.head().number, wanted_since), &beats)
    }

    /// The bodies of our ballots go to the disk with them.
    pub(super) fn keep_bodies(&mut self) {
        self.meta.bodies = self.meta.tip.named().filter_map(|hash| self.bodies.get(&hash).cloned()).collect();
    }

    fn trim_bodies(&mut self) {
        if self.bodies.is_full() {
            let tips = self.peers.iter().filter_map(|(_, peer)| peer.tip).chain([self.meta.tip]);
            let heads = self.peers.iter().map(|(_, peer)| peer.head.hash);
            let named: BTreeSet<Hash> = tips.flat_map(|tip| tip.named()).chain(heads).collect();
            self.bodies.retain(|hash| named.contains(hash));
        }
    }

    fn serve_reads(&mut self) {
        // A start ends with a write. While that cannot be had, the member reads as a learner does.
        if self.is_joining() && !self.is_stalled() || self.head() != self.meta.tip.head {
            return;
        }
        let head = self.head().number;
        let question =
            self.meta.members.as_ref().and_then(|members| self.reads.take_question(members, self.now));
        if let Some((id, challenge, voters)) = question {
            let nonce = self.setup.nonce ^ challenge;
            voters.iter().for_each(|voter| self.send(voter, Body::Read { nonce, id, head }));
        }
        let done = self.meta.members.as_ref().and_then(|members| self.reads.take_done(members, head));
        self.has_joined |= done.is_some() && !self.is_joining();
        self.actions.extend(done.map(Action::ReadDone));
    }

    fn fetch(&mut self) {
        if self.planted.has(Bug::TrustsOwnMembers) && self.is_recovering() && self.head().number > 0 {
            return;
        }
        let head = self.head().number;
        let mut ahead: Vec<_> = self.peers.iter().filter(|(_, peer)| peer.head.number > head).collect();
        // The very next slot comes sooner in pieces, and most likely is on its way.
        if !self.catch_up.is_stuck(head) && !self.is_recovering() {
            ahead.retain(|(_, peer)| peer.head.number > head + 1);
        }
        ahead.sort_by_key(|(_, peer)| Reverse((peer.beat.is_some(), peer.head.number)));
        let [voters, others] = [true, false].map(|voting| -> Vec<&ServerName> {
            let is_so = |peer: &Peer| peer.beat.as_ref().is_some_and(|(_, beat)| beat.voting) == voting;
            ahead.iter().filter(|(_, peer)| is_so(peer)).map(|(name, _)| *name).collect()
        });
        for source in self.catch_up.take_sources(head, &voters, &others) {
            self.send(&source, Body::Fetch { after: head, is_stranded: self.is_stranded() });
        }
        if !self.missing().is_empty() || !self.backfill.is_idle() {
            let sources = self.peers.sources(self.ledger);
            for Request { source, first, last } in
                self.backfill.take_requests(self.meta.missing(), sources, self.now)
            {
                self.send(&source, Body::Fill { first, last });
            }
        }
    }

    /// Whether neither our own head's voters nor a later head's are at work. Those who decided the slots between may
    /// all have left, and their successors may be waiting for us.
    fn are_voters_gone(&self) -> bool {
        let voting = || self.peers.beats(self.ledger).filter(|(_, beat)| beat.voting);
        let at_work = voting().count() + usize::from(self.is_voting());
        !voting().any(|(_, beat)| beat.head.number > self.head().number)
            && self.members().is_some_and(|members| at_work < members.majority())
    }

    /// Whether any server's checkpoint will do. A voter's is better, since its history cannot have been given up.
    fn is_stranded(&self) -> bool {
        let head = self.head().number;
        if self.catch_up.has_asked_long() && self.are_voters_gone() {
            return true;
        }
        let Phase::Starting(recovery) = &self.phase else { return false };
        let is_alone = !self.peers.beats(self.ledger).any(|(_, beat)| beat.voting);
        (head == 0 && is_alone)
            || head < self.meta.tip.head.number
            || recovery.welcomes().any(|welcome| welcome.tip.head.number > head)
    }

    /// A write takes one page of old history at most, since votes wait behind it.
    fn write(&mut self) {
        if self.writing.is_some() || self.members().is_none() {
            return;
        }
        let (checkpoint, mut slots) = self.chain.take_unwritten();
        match self.backfill.take_slots(&mut self.meta.gaps, self.now) {
            Ok(page) => slots.extend(page),
            Err(Contradiction(number)) => return self.phase = Phase::Diverged(number),
        }
        if self.phase == Phase::Merged {
            self.phase = Phase::Saving;
        } else if self.meta == self.synced && checkpoint.is_none() && slots.is_empty() {
            return;
        }
        self.writing = Some((self.meta.clone(), 0));
        self.actions.push_back(Action::Write(Write { meta: self.meta.clone(), checkpoint, slots }));
        if self.planted.has(Bug::ShowBeforeSync) {
            self.finish_write();
        }
    }

    pub(super) fn finish_write(&mut self) {
        let Some((meta, _)) = self.writing.take() else { return };
        let is_news = meta.tip != self.synced.tip || self.phase == Phase::Saving;
        let was_voter = self.synced.members.iter().any(|members| members.voters.contains(&self.setup.me));
        self.open.is_vote_unwitnessed |= meta.tip.vote.is_some() && meta.tip.vote != self.synced.tip.vote;
        let is_founding = self.synced.members.is_none() && meta.tip.head.number == 1;
        (self.synced, self.settled) = (meta, false);
        if is_founding {
            self.send_beats();
        }
        if self.phase == Phase::Saving {
            self.phase = Phase::Running;
        }
        if is_news && self.phase == Phase::Running && (was_voter || self.may_vote()) {
            self.repeats = REPEATS;
            self.on_news();
            self.announce(false);
        }
    }
}

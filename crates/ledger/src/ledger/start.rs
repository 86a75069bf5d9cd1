//! From a disk, or an empty one, to the right to vote.

use std::mem;

use floodwatch_model::names::ServerName;

use super::{Ledger, Phase, Setup};
use crate::durable::{Checkpoint, Write};
use crate::members::LedgerId;
use crate::message::{Body, Welcome};
use crate::peers::{FRESH_TICKS, Peer};
use crate::planted::Bug;
use crate::recovery::{Quorum, Recovery};
use crate::slot::Slot;
use crate::standing::Standing;

impl Ledger {
    /// A stored slot is believed only if the next one, or the stored head, vouches for it.
    pub(super) fn load(&mut self, checkpoint: Option<Checkpoint>, tail: Vec<Slot>) {
        self.disown_vote();
        self.meta.bodies.iter().for_each(|body| self.bodies.insert(body.clone()));
        if let Some(checkpoint) = checkpoint {
            self.restore(checkpoint);
        }
        let vouchers = tail.iter().skip(1).map(Slot::prev).chain([self.meta.tip.head]);
        for (slot, voucher) in tail.iter().zip(vouchers) {
            if slot.prev() != self.head() || slot.link() != voucher {
                break;
            }
            self.learn(slot.clone());
        }
        self.chain.take_unwritten();
        self.ledger = self.members().map(|members| members.ledger);
        self.reads.begin();
    }

    /// A disk can be rolled forward too, to a vote that its member has since promised not to cast.
    fn disown_vote(&mut self) {
        self.meta.tip.vote.iter_mut().for_each(|vote| vote.cast = false);
    }

    /// A restored machine's random numbers repeat, so `salt` makes the nonce new.
    pub(super) fn start_again(&mut self, salt: u64) {
        let hash = blake3::hash([self.setup.nonce.to_le_bytes(), salt.to_le_bytes()].as_flattened());
        self.setup.nonce = hash.as_bytes()[..8].iter().fold(0, |nonce, byte| nonce << 8 | u64::from(*byte));
        self.meta.excused.clear();
        self.phase = Phase::Starting(Recovery::default());
        self.clocks.is_numbered = false;
        self.withdraw();
        self.reads.forget(&self.setup.me);
    }

    /// An earlier start of ours got no further than telling a minority its number, and that number is
    /// above ours. We cannot just adopt it, since our next start might not hear of it.
    ///
    /// Or our disk or memory is an old copy. Then any waiver in it was for an earlier start, and is void.
    pub(super) fn on_outnumbered(&mut self, life: u64) {
        match &mut self.phase {
            Phase::Starting(recovery) if !recovery.numbered => {
                recovery.excused.clear();
                self.meta.excused.clear();
            }
            _ => self.start_again(life),
        }
    }

    /// A waiver leaves the disk here, so that no copy holds both it and the number that it was used for.
    fn take_next_incarnation(&mut self) {
        let life = self.meta.lives.of(&self.setup.me).saturating_add(1);
        self.meta.lives.raise(&self.setup.me, life);
        self.clocks.is_numbered = true;
        self.disown_vote();
        self.phase = Phase::Starting(Recovery::second_round(life, mem::take(&mut self.meta.excused)));
    }

    /// An empty server takes up its peers' ledger. It founds one only by a token, and if nobody has any.
    pub(super) fn find_ledger(&mut self) {
        self.ledger = self.peers.offered_ledger().or(self.ledger);
        let is_first = self.ledger.is_none()
            && !self.awaits_a_server()
            && !self.peers.iter().any(|(_, peer)| peer.is_foreign(None));
        let drawn = is_first.then(|| self.draw_identity()).flatten();
        let Some(ledger) = drawn.or(self.ledger) else { return };
        let Write { meta, checkpoint, slots } =
            Write::found(ledger, self.setup.members.clone(), Default::default(), &[]);
        // A founding slot is quicker made than fetched, if it comes out as a peer's head.
        if drawn.is_none() && !self.peers.beats(self.ledger).any(|(_, beat)| beat.head == meta.head()) {
            return;
        }
        self.ledger = Some(ledger);
        checkpoint.into_iter().for_each(|checkpoint| self.restore(checkpoint));
        slots.into_iter().for_each(|slot| self.chain.write_also(slot));
    }

    /// A learner may hold the history of members that have all lost theirs. But a founding does not need it to be up.
    pub(super) fn awaits_a_server(&self) -> bool {
        let Setup { me, members, servers, .. } = &self.setup;
        let mut learners = servers.iter().filter(|server| *server != me && !members.contains(server));
        self.ledger.is_none()
            && self.ticks_awaited < FRESH_TICKS
            && learners.any(|learner| self.peers.get(learner).is_none_or(|peer| peer.beat.is_none()))
    }

    /// Gives one if every member is empty, and this is the first with a token. So only one is drawn.
    ///
    /// Copies of a token outlive the founding, so the members' nonces make the identity new. Ours is left out unless we
    /// are alone: if we lose our disk now and found again on late heartbeats, it must be the ledger that they took up.
    fn draw_identity(&self) -> Option<LedgerId> {
        let Setup { me, members, token, nonce, .. } = &self.setup;
        let mut hasher = blake3::Hasher::new();
        hasher.update(&token.filter(|_| members.contains(me))?.0);
        for member in members.iter().filter(|member| *member != me) {
            let blank = self.peers.get(member)?.beat.as_ref()?.1.blank?;
            if blank.has_token && member < me {
                return None;
            }
            hasher.update(&blank.nonce.to_le_bytes());
        }
        if members.len() == 1 {
            hasher.update(&nonce.to_le_bytes());
        }
        let hash = hasher.finalize();
        Some(LedgerId(std::array::from_fn(|k| hash.as_bytes()[k])))
    }

    /// A server recovers before it is made a voter, so that no commit waits for that.
    pub(super) fn is_wanted(&self) -> bool {
        let me = &self.setup.me;
        self.members().is_some_and(|members| {
            members.all().chain(self.wanted.iter().flatten()).any(|member| member == me)
        })
    }

    pub(super) fn recover(&mut self) {
        if !matches!(self.phase, Phase::Starting(_)) || !self.is_wanted() {
            return;
        }
        let (head, planted, me) = (self.head(), self.planted, &self.setup.me);
        let Phase::Starting(recovery) = &mut self.phase else { return };
        let unasked = recovery.take_unasked(me, &self.meta, planted);
        let quorum = recovery.quorum(me, &self.meta, planted);
        let is_caught_up = head == self.meta.tip.head
            && recovery.welcomes().all(|welcome| welcome.tip.head.number <= head.number);
        let is_done = quorum == Quorum::Reached && (is_caught_up || planted.has(Bug::TrustsOwnMembers));
        if !recovery.numbered && (is_done || planted.has(Bug::IncarnationFromDisk)) {
            self.take_next_incarnation();
            self.recover();
        } else if is_done {
            for welcome in recovery.welcomes().filter(|welcome| welcome.tip.head == head) {
                self.meta.tip.merge(&welcome.tip, planted.has(Bug::MergedVoteCounts));
                welcome.bodies.iter().for_each(|body| self.bodies.insert(body.clone()));
            }
            self.keep_bodies();
            self.meta.joined = true;
            self.phase = Phase::Merged;
        } else {
            let called =
                recovery.take_roll_call(&quorum).into_iter().map(|(member, pass)| (member, Some(pass)));
            for (member, pass) in unasked.into_iter().map(|member| (member, None)).chain(called) {
                self.send(&member, Body::Join { nonce: self.setup.nonce, pass });
            }
        }
    }

    /// A joiner's new incarnation must outlast our own crash. And by the time that it is synced, so is
    /// every vote that we cast while we still counted the joiner's former life.
    pub(super) fn welcome_joiners(&mut self) {
        if self.synced.lives != self.meta.lives || self.synced.members.is_none() {
            return;
        }
        // An answer to a roll call serves for both, so it goes first: a slow link may drop the second.
        for ((member, pass), nonce) in mem::take(&mut self.joiners).into_iter().rev() {
            let welcome = Welcome {
                running: self.phase == Phase::Running,
                joined: self.synced.joined,
                tip: self.synced.tip,
                bodies: self.synced.bodies.clone(),
            };
            self.send(
                &member,
                Body::Welcome { nonce, roll: pass.map(|pass| (pass, self.setup.nonce)), welcome },
            );
        }
    }

    pub fn standing(&self) -> Standing {
        let is_voter = self.is_voter(&self.setup.me);
        let voters = || self.members().into_iter().flat_map(|members| &members.voters);
        let foreign = self.select(voters(), |peer| peer.is_foreign(self.ledger));
        let quorum = match &self.phase {
            Phase::Diverged(slot) => return Standing::Diverged(*slot),
            _ if self.members().is_some_and(|m| foreign.len() >= m.overlap()) => {
                return Standing::Foreign(foreign);
            }
            Phase::Running if is_voter => return Standing::Ready,
            _ if !is_voter && self.reads.any_done() => return Standing::Ready,
            _ if self.ledger.is_none() => return self.standing_when_empty(),
            _ if self.head() != self.meta.tip.head => return Standing::Damaged(self.head().number + 1),
            Phase::Starting(recovery) if is_voter => {
                recovery.quorum(&self.setup.me, &self.meta, self.planted)
            }
            _ => Quorum::Reached,
        };
        let not_empty = voters().count() - self.select(voters(), Peer::is_empty).len();
        match quorum {
            _ if !foreign.is_empty() => Standing::Foreign(foreign),
            Quorum::Reached => Standing::CatchingUp,
            Quorum::Lost => Standing::LostMajority,
            _ if self
                .members()
                .is_some_and(|m| not_empty < m.overlap() && self.head().number > m.founded) =>
            {
                Standing::LostMajority
            }
            Quorum::Missing(members) | Quorum::Unconfirmed(members) => Standing::Waiting(members),
        }
    }

    fn standing_when_empty(&self) -> Standing {
        let others = || self.setup.members.iter().filter(|member| **member != self.setup.me);
        let heard = self.select(others(), |peer| peer.beat.is_some());
        let unheard: Vec<_> = others().filter(|member| !heard.contains(member)).cloned().collect();
        let not_empty = others().count() - self.select(others(), Peer::is_empty).len();
        let exists = self.peers.iter().any(|(_, peer)| peer.is_foreign(None));
        if exists && not_empty < self.setup.members.len().div_ceil(2) {
            Standing::LostMajority
        } else if !unheard.is_empty() {
            Standing::Waiting(unheard)
        } else if exists || self.setup.token.is_some() {
            Standing::CatchingUp
        } else {
            Standing::Unfounded
        }
    }

    fn select<'a>(
        &self,
        names: impl Iterator<Item = &'a ServerName>,
        test: impl Fn(&Peer) -> bool,
    ) -> Vec<ServerName> {
        names.filter(|name| self.peers.get(name).is_some_and(&test)).cloned().collect()
    }
}
